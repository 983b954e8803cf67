#!/usr/bin/env python3
"""Usage: radio_flood.py TRACKPICTURE LAB_DIRECTORY

Floods a running lab of scenarios/smoke.toml with 20,000 new UUIDs a second, beside 1,000 valid
tracks that report once a second. Runs drop-source during the flood. Prints the age of the valid
tracks at the radio, where no console gives them priority, and the results of both sensors.
"""
import collections
import json
import subprocess
import sys
import threading
import time
import urllib.request
import uuid

FLOOD_START_S, DROP_S, FLOOD_END_S, END_S = 20, 75, 130, 150

command, directory = sys.argv[1:]
with open(f"{directory}/cluster.json") as cluster_file:
    cluster = json.load(cluster_file)
urls = [post["url"] for post in cluster["posts"]]
result_counts = collections.Counter()


def run_command(*arguments):
    result = subprocess.run([command, *arguments], capture_output=True, text=True)
    return (result.stdout or result.stderr).strip()


def send_request(url, token, body=None):
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "text/csv"}
    with urllib.request.urlopen(urllib.request.Request(url, body, headers), timeout=20) as response:
        return response.read()


def submit_reports(name, url, token, track_ids, latitude):
    now_ms = int(time.time() * 1000)
    rows = "".join(f"{track_id},{now_ms},{latitude},18,air\n" for track_id in track_ids)
    body = f"track_id,observed_at,lat,lon,domain\n{rows}".encode()
    try:
        answer = send_request(f"{url}/v1/reports", token, body)
    except OSError:
        result_counts[f"{name} failed"] += len(track_ids)
        return
    for status in ("saved", "refused", "unknown"):
        result_counts[f"{name} {status}"] += answer.count(f'"status":"{status}"'.encode())
    result_counts[f"{name} throttled"] += answer.count(b"reported only once")


def drop_flood():
    print(run_command("status", "--cluster", directory))
    print(run_command("admin", "drop-source", "--cluster", directory, "flood"))


run_command("admin", "issue-token", "--cluster", f"{directory}/config", "--role", "sensor", "flood")
with open(f"{directory}/config/clients/flood.token") as token_file:
    flood_token = token_file.read().strip()
start_s = time.time()
ages_ms = []
for second in range(END_S):
    valid_ids = [f"valid-{index}" for index in range(1000)]
    submissions = [("valid", urls[3], cluster["token"], valid_ids, 54 + second / 1000)]
    if FLOOD_START_S <= second < FLOOD_END_S:
        for url in urls[:4]:
            flood_ids = [uuid.uuid4() for _ in range(5000)]
            submissions.append(("flood", url, flood_token, flood_ids, 10))
    for submission in submissions:
        threading.Thread(target=submit_reports, args=submission).start()
    if second == DROP_S:
        threading.Thread(target=drop_flood).start()
    time.sleep(max(0, start_s + second + 0.7 - time.time()))
    tracks = send_request(f"{urls[-1]}/v1/tracks?bbox=17,53,19,56", cluster["token"]).splitlines()
    ages_ms += [json.loads(track)["age_ms"] for track in tracks]
    if second % 10 == 9:
        ages_ms.sort()
        print(
            f"{second + 1} s: {len(tracks)} tracks, median age {ages_ms[len(ages_ms) // 2]} ms,",
            f"maximum {ages_ms[-1]} ms; {dict(+result_counts)}",
            flush=True,
        )
        ages_ms.clear()
        result_counts.clear()
    time.sleep(max(0, start_s + second + 1 - time.time()))
