"""What every test needs. The other modules add disks and Kafka's clients."""
import json, os, signal, time

from .base import *
from .cluster import *
