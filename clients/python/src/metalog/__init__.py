"""Client and durable workflows for the Metalog shared log."""

from . import request, workflow
from .async_client import AsyncClient
from .client import Client
from .errors import BeyondTail, Conflict, IdReused, MetalogError, Restored, Trimmed
from .values import Appended, Entry, HeldTag, Page, Record

__all__ = [
    "Appended",
    "AsyncClient",
    "BeyondTail",
    "Client",
    "Conflict",
    "Entry",
    "HeldTag",
    "IdReused",
    "MetalogError",
    "Page",
    "Record",
    "Restored",
    "Trimmed",
    "request",
    "workflow",
]
