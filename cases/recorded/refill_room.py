"""Says whether a member with a byte limit has room to get a gap back (docs/retention.md). The checkers of records share it."""

ENTRY_BYTES = 500  # the most that a message takes on disk beside its text
RESERVE = 128 << 10  # what a member keeps free for the stretches that are on their way


def height(id: str) -> int:
    return int(id.split("-")[0])


def has_room(limit: float, whole_log: list[dict], id: str) -> bool:
    """Whether a message and all that followed it in a holder's log fit into half of a byte limit, which may be infinite."""
    first = next(i for i, m in enumerate(whole_log) if height(m["id"]) >= height(id))
    return sum(m["size"] + ENTRY_BYTES for m in whole_log[first:]) + RESERVE <= limit / 2
