#!/usr/bin/env python3
"""Takes all that one token can of a node's HTTP port, and holds it: with readers, or with uploads that stall.

Usage: http-flood.py readers|uploads HOST:PORT CA TOKEN_FILE TABLE SECONDS
"""
import asyncio, collections, resource, ssl, sys

kind, address, ca, token_file, table, seconds = sys.argv[1:]
host, port = address.rsplit(":", 1)
tls = ssl.create_default_context(cafile=ca)
head = f"HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {open(token_file).read().strip()}\r\n"
answers, held = collections.Counter(), []


async def connect():
    reader, writer = await asyncio.open_connection(host, int(port), ssl=tls)
    held.append(writer)
    if kind == "readers":
        writer.write(f"GET /v1/tables/{table}/changes?from=latest&format=lines {head}\r\n".encode())
    else:
        writer.write(f"POST /v1/tables/{table}/changes {head}Content-Length: 16000000\r\n\r\n".encode() + bytes(15_000_000))
    answers[(await reader.readline()).decode().strip()] += 1


async def again_and_again():
    while True:
        try:
            await connect()
        except OSError as error:
            answers[type(error).__name__] += 1


async def main():
    tasks = [asyncio.create_task(again_and_again()) for _ in range(200 if kind == "readers" else 40)]
    await asyncio.wait(tasks, timeout=float(seconds))
    print(f"{len(held)} connections were made, and answered:", dict(answers))


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
asyncio.run(main())
