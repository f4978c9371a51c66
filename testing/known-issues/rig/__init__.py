"""What every test needs. The other modules add disks, Kafka's clients, connectors and PostgreSQL."""
import json, os, signal, time

from .base import *
from .cluster import *
