"""A private network of namespaces on one bridge, whose links nftables can cut.

The calling thread moves into a namespace of its own, which has the bridge and no route out, and the processes and
threads that it starts follow it. No namespace has a name: each lives only while a process is in it. So trials
cannot collide, and once their processes have ended there is nothing to clean up.
"""

import ctypes
import functools
import itertools
import json
import os
import shutil
import subprocess

CLONE_NEWNET = 0x40000000
PORT = 7000


def _libc(function, *arguments):
    if getattr(ctypes.CDLL(None, use_errno=True), function)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{function}: {os.strerror(ctypes.get_errno())}")


def _run(*command, script=None):
    done = subprocess.run(command, input=script, capture_output=True, text=True)
    if done.returncode:
        raise OSError(f"{' '.join(command)}: {done.stderr}")
    return done.stdout


class Network:
    own_host = "10.0.0.1"
    server_arguments = ("--insecure",)

    def __init__(self, has_host=lambda name: True):
        """Workers that need no host of their own share ours. A kernel's tables fit only so many hosts."""
        self._has_host = has_host

    @staticmethod
    @functools.cache
    def why_unavailable():
        """`None` if namespaces can be made here."""
        if os.geteuid() != 0:
            return "network namespaces need root"
        if missing := [program for program in ("ip", "tc", "nft", "nsenter", "unshare") if not shutil.which(program)]:
            return f"network namespaces need {' and '.join(missing)}"
        try:
            _run("unshare", "--net", "nft", "add table bridge trial")
        except OSError as error:
            return f"network namespaces do not work here: {error}"
        return None

    def __enter__(self):
        self._keepers, self._hosts, self._cables = [], {}, {}
        self._cut_numbers = itertools.count()
        self._home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        _libc("unshare", CLONE_NEWNET)
        setup = f"link set lo up\nlink add bridge0 type bridge\naddress add {self.own_host}/16 dev bridge0\n"
        # Left alone, a bridge takes the lowest hardware address of its ports, which changes as nodes join.
        _run("ip", "-batch", "-", script=f"{setup}link set bridge0 address 02:00:00:00:00:01 up\n")
        return self

    def __exit__(self, *_):
        for keeper in self._keepers:
            keeper.communicate()
        _libc("setns", self._home, CLONE_NEWNET)
        os.close(self._home)

    def place(self, name):
        """Makes a host, and returns the node's address and what to put before its command."""
        if not self._has_host(name):
            return f"{self.own_host}:0", []
        number = len(self._hosts)
        host = self._hosts[name] = f"10.0.{1 + number // 250}.{1 + number % 250}"
        command = ["unshare", "--net", "sh", "-c", "echo ready; exec cat"]
        keeper = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._keepers.append(keeper)
        keeper.stdout.readline()

        enter = ["nsenter", f"--net=/proc/{keeper.pid}/ns/net"]
        cable = f"link add port{number} type veth peer name eth0 netns {keeper.pid}\n"
        _run("ip", "-batch", "-", script=f"{cable}link set port{number} master bridge0 up\n")
        _run(*enter, "ip", "-batch", "-", script=f"link set lo up\naddress add {host}/16 dev eth0\nlink set eth0 up\n")
        self._cables[name] = [([], f"port{number}"), (enter, "eth0")]
        return f"{host}:{PORT}", enter

    def cut(self, senders=None, receivers=None, only_calls=False, only=""):
        """Drops what these nodes send to those, without a word to either. `None` is everybody.

        With `only_calls`, the connections that the receivers open to the senders still work. `only` is as in `isolate`.
        """
        match = [
            f"ip {side} {{ {', '.join(self._hosts[node.name] for node in nodes)} }}"
            for side, nodes in (("saddr", senders), ("daddr", receivers))
            if nodes is not None
        ]
        return Cut(f"cut{next(self._cut_numbers)}", [" ".join(match + [f"tcp dport {PORT}"] * only_calls + [only])])

    def isolate(self, *nodes, only=""):
        """Drops what these nodes send and what is sent to them, or `only` what matches that rule of nftables."""
        hosts = ", ".join(self._hosts[node.name] for node in nodes)
        return Cut(f"cut{next(self._cut_numbers)}", [f"ip {side} {{ {hosts} }} {only}" for side in ("saddr", "daddr")])

    def throttle(self, node, rate, burst="32kb"):
        """Limits the node's link, each way, to a rate such as `8mbit`."""
        return Throttle(self._cables[node.name], rate, burst)


class Throttle:
    def __init__(self, ends, rate, burst):
        self._ends = ends
        self._qdisc("add", "root", "tbf", "rate", rate, "burst", burst, "latency", "100ms")

    def _qdisc(self, verb, *arguments):
        command = ["tc", "-json", "-statistics", "qdisc", verb]
        return [_run(*enter, *command, "dev", device, *arguments) for enter, device in self._ends]

    def struck(self):
        return any(json.loads(listing)[0]["overlimits"] for listing in self._qdisc("show"))

    def heal(self):
        self._qdisc("delete", "root")


class Cut:
    def __init__(self, table, matches):
        self._table = table
        self._dropped = None
        # Every cut counts before any drops, or a later cut of the same packets would hide that this one struck.
        chains = "".join(
            f"chain {hook}_{action} {{\ntype filter hook {hook} priority {priority}\n"
            + "".join(f"{match} {action}\n" for match in matches)
            + "}\n"
            for hook in ("prerouting", "output")
            for priority, action in enumerate(("counter", "drop"))
        )
        _run("nft", "-f", "-", script=f"table bridge {table} {{\n{chains}}}\n")

    def dropped(self):
        """How many packets it has dropped."""
        if self._dropped is not None:
            return self._dropped
        listing = json.loads(_run("nft", "--json", "list", "table", "bridge", self._table))["nftables"]
        steps = [step for item in listing if "rule" in item for step in item["rule"]["expr"]]
        return sum(step["counter"]["packets"] for step in steps if "counter" in step)

    def struck(self):
        return self.dropped() > 0

    def heal(self):
        self._dropped = self.dropped()
        _run("nft", "delete", "table", "bridge", self._table)
