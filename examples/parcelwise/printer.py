"""Prints the labels that shipments have queued. Each function process runs one, and they compete."""

import contextlib

import metalog
from functions import client, labels
from metalog import workflow
from outside import call


def print_labels() -> None:
    while True:
        # A job that isn't acknowledged goes to another printer, so each of its effects has the job's ID.
        with contextlib.suppress(metalog.MetalogError, OSError):
            for job in labels:
                label = call("label", job.id, job.body["shipment"], job.body["box"])
                workflow.signal(client, job.body["shipment"], "labelled", label, id=job.id)
                job.ack()
