"""Delays the loopback packets of a private network namespace, to imitate separate machines.

netem would do the same, but the kernels of small virtual machines often lack it. Here iptables
passes each packet to a netfilter queue, and a process accepts it after half the round trip.
"""

import multiprocessing
import os
import select
import socket
import struct
import subprocess
import sys
import time
from collections import deque
from contextlib import contextmanager

# The lowest bits of a TCP packet's two ports select its queue, so a connection stays in order.
PORT_BITS_BY_QUEUE = (0x00000, 0x00001, 0x10000, 0x10001)
NAMESPACE_VARIABLE = "SPILLWAY_BENCHMARK_NAMESPACE"

# Packets that arrive within this time are accepted together.
RESOLUTION_SECONDS = 0.0001
MAX_QUEUED_PACKETS = 1 << 16
RECEIVE_BUFFER_BYTES = 64 << 20

# From linux/netlink.h, linux/netfilter.h and linux/netfilter/nfnetlink_queue.h.
NETLINK_NETFILTER, NFNL_SUBSYS_QUEUE, NLM_F_REQUEST, SO_RCVBUFFORCE, NF_ACCEPT = 12, 3, 1, 33, 1
NFQNL_MSG_CONFIG, NFQNL_MSG_VERDICT_BATCH, NFQA_VERDICT_HDR = 2, 3, 2
NFQA_CFG_CMD, NFQA_CFG_PARAMS, NFQA_CFG_QUEUE_MAXLEN, NFQA_CFG_MASK, NFQA_CFG_FLAGS = 1, 2, 3, 4, 5
NFQNL_CFG_CMD_BIND, NFQNL_COPY_META, NFQA_CFG_F_GSO = 1, 1, 4
PACKET_ID = slice(24, 28)


def enter_private_network():
    """Starts this script again in a new network namespace, unless it already runs in its own."""
    if os.environ.get(NAMESPACE_VARIABLE) != str(os.getpid()):
        command = ["unshare", "--net", sys.executable, *sys.argv]
        os.execvpe(command[0], command, os.environ | {NAMESPACE_VARIABLE: str(os.getpid())})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@contextmanager
def delay_loopback(round_trip_seconds, cpus):
    """Adds the round trip while the block runs, using `cpus`. Call `enter_private_network` first."""
    queues = [_PacketQueue(number) for number in range(len(PORT_BITS_BY_QUEUE))]
    processes = [
        multiprocessing.get_context("fork").Process(target=queue.accept_packets, args=(round_trip_seconds / 2,), daemon=True)
        for queue in queues
    ]
    for process in processes:
        process.start()
        os.sched_setaffinity(process.pid, cpus)
    for number, bits in enumerate(PORT_BITS_BY_QUEUE):
        rule = ["-p", "tcp", "-m", "u32", "--u32", f"0>>22&0x3C@0&0x10001={bits}", "-j", "NFQUEUE", "--queue-num", str(number)]
        subprocess.run(["iptables", "-A", "INPUT", *rule, "--queue-bypass"], check=True)
    try:
        yield
    finally:
        for process in processes:
            process.terminate()


class _PacketQueue:
    def __init__(self, number):
        self._number = number
        self._socket = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER)
        self._socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, RECEIVE_BUFFER_BYTES)
        self._send_message(
            NFQNL_MSG_CONFIG,
            {
                NFQA_CFG_CMD: struct.pack(">BxH", NFQNL_CFG_CMD_BIND, 0),
                NFQA_CFG_PARAMS: struct.pack(">IB3x", 0, NFQNL_COPY_META),
                NFQA_CFG_QUEUE_MAXLEN: struct.pack(">I", MAX_QUEUED_PACKETS),
                NFQA_CFG_MASK: struct.pack(">I", NFQA_CFG_F_GSO),
                NFQA_CFG_FLAGS: struct.pack(">I", NFQA_CFG_F_GSO),
            },
        )
        self._socket.setblocking(False)

    def accept_packets(self, delay_seconds):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        pending = deque()
        while True:
            if pending:
                time.sleep(RESOLUTION_SECONDS)
            else:
                select.select([self._socket], [], [])
            if packet_id := self._receive_last_id():
                pending.append((time.monotonic() + delay_seconds - RESOLUTION_SECONDS, packet_id))
            due_id = None
            while pending and pending[0][0] <= time.monotonic():
                due_id = pending.popleft()[1]
            if due_id:
                self._send_message(NFQNL_MSG_VERDICT_BATCH, {NFQA_VERDICT_HDR: struct.pack(">I", NF_ACCEPT) + due_id})

    def _receive_last_id(self):
        message = b""
        try:
            while True:
                message = self._socket.recv(PACKET_ID.stop)
        except BlockingIOError:
            return message[PACKET_ID]

    def _send_message(self, message_type, attributes):
        body = struct.pack(">BBH", socket.AF_UNSPEC, 0, self._number)
        body += b"".join(struct.pack("=HH", 4 + len(value), kind) + value for kind, value in attributes.items())
        header = struct.pack("=IHHII", 16 + len(body), NFNL_SUBSYS_QUEUE << 8 | message_type, NLM_F_REQUEST, 0, 0)
        self._socket.send(header + body)
