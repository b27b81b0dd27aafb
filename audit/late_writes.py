"""A proxy before the test store that tells a writer that its request has failed, and passes it on later all the same.

usage: late_writes.py HOST PORT STORE_PORT PLANS

Each file in the folder PLANS says which requests are late, as JSON: `only` those with this text in their first line,
at this `rate`, by up to so many `seconds`. Each is printed with the store's answer. All else passes unchanged.
With `how`, the writer hears of no failure: a `slow` request is answered once it is applied, and a `lost` one never is.
"""

import asyncio
import json
import random
import re
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

FAILURE = b"HTTP/1.1 500 Internal Server Error\r\ncontent-length: 0\r\n\r\n"


class Proxy:
    def __init__(self, host: str, store_port: str, plans: Path) -> None:
        self.store, self.plans = (host, store_port), plans
        self.pending: set[asyncio.Task] = set()

    def delay(self, line: str) -> tuple[str, float]:
        for path in self.plans.iterdir() if line.startswith(("PUT", "POST", "DELETE")) else ():
            with suppress(FileNotFoundError, json.JSONDecodeError):
                plan = json.loads(path.read_text())
                if plan["only"] in line and random.random() < plan["rate"]:
                    return plan.get("how", "failed"), random.uniform(0, plan["seconds"])
        return "slow", 0

    async def send_late(self, line: str, request: bytes, seconds: float) -> None:
        await asyncio.sleep(seconds)
        with suppress(OSError):
            answers, store = await asyncio.open_connection(*self.store)
            with closing(store):
                store.write(request)
                status = (await answers.readline()).decode().strip()
                print(f"{time.time():.3f} {seconds:.1f} s late: {line}: {status}", flush=True)

    async def serve(self, requests: asyncio.StreamReader, client: asyncio.StreamWriter) -> None:
        with closing(client), suppress(OSError, asyncio.IncompleteReadError):
            answers, store = await asyncio.open_connection(*self.store)
            self.keep(asyncio.create_task(pass_on(answers, client)))
            with closing(store):
                while head := await requests.readuntil(b"\r\n\r\n"):
                    length = re.search(rb"(?i)\ncontent-length: *(\d+)", head)
                    request = head + await requests.readexactly(int(length[1]) if length else 0)
                    how, seconds = self.delay(line := head.decode().splitlines()[0])
                    if how == "failed":
                        self.keep(asyncio.create_task(self.send_late(line, request, seconds)))
                        client.write(FAILURE)
                    elif how == "slow":
                        await asyncio.sleep(seconds)
                        store.write(request)

    def keep(self, task: asyncio.Task) -> None:
        """The loop holds its tasks only weakly."""
        self.pending.add(task)
        task.add_done_callback(self.pending.discard)


async def pass_on(answers: asyncio.StreamReader, client: asyncio.StreamWriter) -> None:
    with closing(client), suppress(OSError):
        while data := await answers.read(1 << 18):
            client.write(data)
            await client.drain()


async def main(host: str, port: str, store_port: str, plans: str) -> None:
    server = await asyncio.start_server(Proxy(host, store_port, Path(plans)).serve, host, port, backlog=1024)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
