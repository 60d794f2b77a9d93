"""Client and durable workflows for the Metalog shared log."""

from . import request, workflow
from .async_client import AsyncClient
from .client import Client
from .errors import BeyondTail, Conflict, IdReused, MetalogError, Restored, Trimmed
from .lock import Lock
from .queue import Job, NewJob, Queue, QueueSize
from .state import State
from .values import Appended, Entry, HeldTag, Page, Position, Record

__all__ = [
    "Appended",
    "AsyncClient",
    "BeyondTail",
    "Client",
    "Conflict",
    "Entry",
    "HeldTag",
    "IdReused",
    "Job",
    "Lock",
    "MetalogError",
    "NewJob",
    "Page",
    "Position",
    "Queue",
    "QueueSize",
    "Record",
    "Restored",
    "State",
    "Trimmed",
    "request",
    "workflow",
]
