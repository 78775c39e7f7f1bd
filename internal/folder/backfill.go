package folder

// Backfill is the old history that a keeper has logged after newer messages.
type Backfill struct {
	Bytes int64 `json:"bytes"`
	// Until is about the index of its last entry.
	Until uint64 `json:"until"`
}
