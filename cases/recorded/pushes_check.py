#!/usr/bin/env python3
"""Checks a record of pushes_run.py against docs/visits.md and docs/abuse.md.

usage: pushes_check.py RECORD [plant]     Findings and `plant` are as for apps_check.py."""
import base64, collections, pickle, sys, zlib
from collections.abc import Iterator
from apps_check import INF, Finding, group

PATIENCE = 45  # how many seconds a push may take
IN_FLIGHT = 5  # for how long a push may still be on its way after its cause is gone

class Check:
    def __init__(self, record: dict):
        r = self.r = collections.defaultdict(list, record)
        self.sent, self.kept = {s["id"]: s for s in r["sends"]}, group(r["kept"], "channel")
        self.key = {s["app"]: s["key"] for s in r["starts"]}
        self.acts = group([a for a in r["acts"] if a["status"] < 300], "target")

    def at(self, t: float) -> str:
        return f"{t - self.r['began']:.1f}"

    def where(self, row: dict, t0: float, t1: float) -> str:
        faults = [f"{f['app']} {f['kind']} {self.at(f['t0'])}-{self.at(f['t1'])}" for f in self.r["faults"] if f["t0"] < t1 and f["t1"] > t0 - 3]
        return f"{row['app']} in {row['channel'][:6]} at {self.at(t0)}-{self.at(t1)} {faults}"

    def own(self, table: str, row: dict) -> list[dict]:
        return [x for x in self.r[table] if x["app"] == row["app"] and x.get("channel") == row["channel"]]

    def bans(self, row: dict) -> list[dict]:
        return [a for a in self.acts[row["app"]] if a["channel"] == row["channel"]]

    def endpoints(self, row: dict, t0: float, t1: float) -> set[int | None]:
        """Those that may have been in force between two times."""
        rows = self.own("subscriptions", row)
        return {s["endpoint"] for i, s in enumerate(rows) if s["t0"] < t1 and not any(x["status"] == 204 and x["t1"] < t0 for x in rows[i + 1:] if "status" in x)}

    def pushes(self) -> Iterator[Finding]:
        """A push is true, and goes only to those who should have it."""
        for p in self.r["pushes"]:
            if not (s := self.sent.get(p.get("id"))) or s["channel"] != p["channel"]:
                yield "PUSH INVENTED", str(p)
                continue
            where, m = f"{self.where(p, s['t0'], p['t'])} {s['id']}", p.get("message")
            if m and (base64.b64decode(m["payload"]).decode(), m["author"], m["post"]) != (s["text"], self.key[s["app"]], s["post"]) or not m and len(s["text"]) <= 3500:
                yield "PUSH ALTERED", where
            if self.key[s["app"]] == self.key[p["app"]]:
                yield "PUSH TO ITS AUTHOR", where
            if p["endpoint"] not in self.endpoints(p, s["t0"], p["t"]):
                yield "PUSH TO AN ENDED SUBSCRIPTION", where
            if any(a["out"] < s["t0"] for a in self.bans(p)):
                yield "PUSH TO A BANNED KEY", where
            if m and any(a["out"] < p["taken_at"] - IN_FLIGHT for a in self.acts[s["post"]]):
                yield "REDACTED TEXT PUSHED", where
        yield from (("SUBSCRIPTION REFUSED", f"{self.where(s, s['t0'], s['t1'])} {s['reply']}") for s in self.r["subscriptions"] if s.get("status", 204) != 204 and not self.bans(s))

    def told(self) -> Iterator[tuple[dict, dict, float]]:
        """For each kept message and subscriber, how long until it had the message, or a push of one that was not kept before that was sent."""
        kept_at = {k["id"]: k["t"] for k in self.r["kept"]}
        for final in (f for f in self.r["finals"] if not self.bans(f)):
            pushes, syncs, visits = self.own("pushes", final), self.own("syncs", final), self.own("kept", final) + [dict(t=s["t1"]) for s in self.own("subscriptions", final)]
            for k in self.kept[final["channel"]]:
                s, has = self.sent[k["id"]], lambda row: any(m["id"] == k["id"] for m in row["log"])
                if self.key[s["app"]] != self.key[final["app"]] and not self.acts[s["post"]] and None not in self.endpoints(final, s["t0"], k["t"] + PATIENCE):
                    times = [p["t"] for p in pushes if p["t"] > s["t0"] and kept_at.get(p["id"], INF) > s["t0"] and not self.precedes(p["id"], s)]
                    times += [x["t1"] for x in syncs if has(x)] + [v["t"] for v in visits + [dict(t=x["t1"] + 1) for x in syncs] if v["t"] > s["t0"] and has(final)]
                    yield final, k, min(times, default=INF) - k["t"]

    def precedes(self, id: str, s: dict) -> bool:
        return id in self.sent and self.sent[id]["app"] == s["app"] and self.sent[id]["t0"] < s["t0"]

    def delivery(self) -> Iterator[Finding]:
        """Every kept message is pushed, and a phone that syncs at each push ends up with it."""
        for final, k, wait in self.told():
            where = f"{self.where(final, self.sent[k['id']]['t0'], k['t'] + 3)} {k['id']}"
            if wait > PATIENCE:
                yield "UNPUSHED", f"{where} for {wait:.0f} s"
            elif self.own("syncs", final) and not any(m["id"] == k["id"] for m in final["log"]):
                yield "PUSHED BUT NEVER FETCHED", where
            elif wait > 10:
                yield "push took over 10 s", f"{where} {wait:.0f} s"
        yield from (("NEVER AT REST", app) for app in self.r["busy"])
        yield from (("PLAIN TEXT AT A KEEPER", place) for place in self.r["leaks"])
        yield from (("FLEET NEVER WHOLE", f"after {x['why']} at {self.at(x['t0'])}") for x in self.r["refills"] if not x["whole"])

    def syncs(self) -> Iterator[Finding]:
        for s in self.r["syncs"]:
            where, ids = self.where(s, s["t0"], s["t1"]), {m["id"] for m in s["log"]}
            if s["status"] != 204:
                yield "sync failed" if s["status"] == 504 else "SYNC ERROR", f"{where} {s['reply']}"
                continue
            if lacked := {p["id"] for p in self.own("pushes", s) if p["t"] < s["t0"]} - ids:
                yield "sync lacks a pushed message", f"{where} by {s['by']} {lacked}"
            if s["by"] == "keepers" and (lacked := {k["id"] for k in self.kept[s["channel"]] if k["t"] < s["t0"]} - ids):
                yield "SYNC LACKS A KEPT MESSAGE", f"{where} {lacked}"
            if s["by"] == "keepers" and (shown := [self.at(a["out"]) for m in s["log"] if not m["erased"] for a in self.acts[m["post"]] if a["out"] < s["t0"]]):
                yield "SYNC LACKS A REDACTION", f"{where} of {shown}"

    def logs(self) -> Iterator[Finding]:
        for final in self.r["finals"]:
            log = final["log"]
            for i, m in enumerate(log):
                s, where = self.sent[m["id"]], f"{final['app']} {m['id']}"
                hidden = m["erased"] or m["void"] and any(a.get("kind") == "purge" for a in self.acts[m["post"]])  # a purge bans first
                if hidden and not self.acts[m["post"]] or not hidden and m["crc"] != zlib.crc32(s["text"].encode()):
                    yield "ALTERED", where
                if any(x["id"] == m["id"] or self.precedes(x["id"], s) for x in log[i + 1:]):
                    yield "TWICE OR OUT OF ORDER", where

    def findings(self) -> dict[str, list[str]]:
        found = collections.defaultdict(list)
        for check in (self.pushes, self.delivery, self.syncs, self.logs):
            for kind, detail in check():
                found[kind].append(detail)
        return found

def report(record: dict, shown: int = 3) -> tuple[bool, str]:
    c = Check(record)
    found, r = c.findings(), c.r
    for kind, details in sorted(found.items()):
        print(f"{kind}: {len(details)}", *(d[:330] for d in details[:shown]), sep="\n    ")
    def spread(waits: list[float]) -> str:
        return f"median {waits[len(waits) // 2]:.1f} s, p99 {waits[len(waits) * 99 // 100]:.1f} s"
    print("faults:", dict(collections.Counter(f["kind"] for f in r["faults"])))
    broken, told = [kind for kind in found if kind.isupper()], sorted(wait for _, _, wait in c.told())
    return not broken, (f"{len(r['sends'])} sends, {len(r['pushes'])} pushes, {len(told)} owed ({spread(told)}), "
        f"{len(r['syncs'])} syncs ({spread(sorted(s['t1'] - s['t0'] for s in r['syncs']))}), {len(r['faults'])} faults; broken: {broken or 'none'}")

def plant(path: str) -> bool:
    def spoil(kind: str, c: Check) -> None:
        r = c.r
        p = next(p for p in r["pushes"] if "message" in p and not c.own("syncs", p) and not c.bans(p) and len(c.own("subscriptions", p)) == 1 and not c.acts[p["message"]["post"]])
        sync = next(s for s in reversed(r["syncs"]) if s["by"] == "keepers" and len(s["log"]) > 5)
        act = dict(status=204, channel=p["channel"], out=0)
        final = next(f for f in r["finals"] if (f["app"], f["channel"]) == (sync["app"], sync["channel"]))
        {"UNPUSHED": lambda: [r["pushes"].remove(x) for x in c.own("pushes", p)],
         "PUSH INVENTED": lambda: p.update(id="1-00"),
         "PUSH ALTERED": lambda: p["message"].update(payload=""),
         "PUSH TO ITS AUTHOR": lambda: p.update(app=c.sent[p["id"]]["app"]),
         "PUSH TO AN ENDED SUBSCRIPTION": lambda: r["subscriptions"].append(dict(p, endpoint=None, status=204, t0=r["began"], t1=r["began"])),
         "PUSH TO A BANNED KEY": lambda: r["acts"].append(dict(act, target=p["app"])),
         "REDACTED TEXT PUSHED": lambda: r["acts"].append(dict(act, target=p["message"]["post"])),
         "SYNC LACKS A REDACTION": lambda: r["acts"].extend(dict(act, target=m["post"]) for m in sync["log"]),
         "SYNC LACKS A KEPT MESSAGE": sync["log"].clear,
         "PUSHED BUT NEVER FETCHED": final["log"].clear,
         "TWICE OR OUT OF ORDER": lambda: final["log"].append(final["log"][0])}[kind]()
    load = lambda: Check(pickle.load(open(path, "rb")))
    base, caught = load().findings(), []
    for kind in ("UNPUSHED", "PUSH INVENTED", "PUSH ALTERED", "PUSH TO ITS AUTHOR", "PUSH TO AN ENDED SUBSCRIPTION", "PUSH TO A BANNED KEY", "REDACTED TEXT PUSHED",
                 "SYNC LACKS A REDACTION", "SYNC LACKS A KEPT MESSAGE", "PUSHED BUT NEVER FETCHED", "TWICE OR OUT OF ORDER"):
        spoil(kind, c := load())
        caught.append(len(Check(c.r).findings()[kind]) > len(base[kind]))
        print("caught" if caught[-1] else "MISSED", kind)
    return all(caught)

if __name__ == "__main__":
    if sys.argv[2:] == ["plant"]:
        sys.exit(not plant(sys.argv[1]))
    ok, line = report(pickle.load(open(sys.argv[1], "rb")), 12)
    print(line)
    sys.exit(not ok)
