package recovery_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/proto/member/recovery"
	"kestrel.example/skein/internal/store"
)

type (
	members  = []link.MemberID
	refusal  = recovery.Refusal
	evidence = recovery.Evidence
)

func TestWhatTheFilesShow(t *testing.T) {
	note, sent := folder.LastSent{ID: at(9), Unconfirmed: 3}, folder.Membership{Sent: true}
	awaiting := func(cause folder.Cause, lost uint64, ids ...wire.ID) folder.Recovery {
		return folder.Recovery{Cause: cause, KnowsLast: true, Awaited: ids, Lost: lost}
	}
	for name, c := range map[string]struct {
		stored folder.Membership
		shown  evidence
		want   folder.Recovery
	}{
		"nothing":                    {},
		"no outbox, and never sent":  {shown: evidence{Losses: store.Losses{Outbox: true}}},
		"a backup":                   {stored: folder.Membership{Restored: true}, want: folder.Recovery{Cause: folder.CauseBackup}},
		"no outbox":                  {sent, evidence{Losses: store.Losses{Outbox: true}, Note: note}, awaiting(folder.CauseOutbox, 3, at(9))},
		"no outbox, and no note":     {sent, evidence{Losses: store.Losses{Outbox: true}}, folder.Recovery{Cause: folder.CauseOutbox, Lost: 1}},
		"an outbox without its end":  {sent, evidence{Note: note, Kept: 1}, awaiting(folder.CauseOutbox, 2, at(9))},
		"a confirmed message gone":   {sent, evidence{Losses: store.Losses{Confirmed: at(9)}, Note: note}, awaiting(folder.CauseLog, 0, at(9))},
		"a short log, and no note":   {sent, evidence{Losses: store.Losses{End: true}}, folder.Recovery{Cause: folder.CauseLog}},
		"a reader's short log":       {shown: evidence{Losses: store.Losses{End: true}, HeadsCoverReads: true}, want: awaiting(folder.CauseLog, 0)},
		"a head that the app read":   {shown: evidence{Heads: []wire.ID{at(4)}}, want: awaiting(folder.CauseLog, 0, at(4))},
		"heads that cannot be read":  {shown: evidence{HeadsUnread: true}, want: folder.Recovery{Cause: folder.CauseLog}},
		"a loss that was given up":   {folder.Membership{Recovery: folder.Recovery{Awaited: []wire.ID{at(9)}}}, evidence{Note: note}, folder.Recovery{Awaited: []wire.ID{at(9)}}},
		"a second loss, of the log":  {folder.Membership{Recovery: folder.Recovery{Cause: folder.CauseBackup}}, evidence{Heads: []wire.ID{at(4)}}, folder.Recovery{Cause: folder.CauseBackup, Awaited: []wire.ID{at(4)}}},
		"a backup within a recovery": {folder.Membership{Restored: true, Recovery: folder.Recovery{Cause: folder.CauseLog, Compared: members{bob}, Surveyed: time.Minute}}, evidence{}, folder.Recovery{Cause: folder.CauseBackup}},
	} {
		got, _ := json.Marshal(newActor(t, c.stored, c.shown).onDisk.Recovery)
		if want, _ := json.Marshal(c.want); string(got) != string(want) {
			t.Errorf("%s: stored %s, want %s", name, got, want)
		}
	}
}

func TestSentencesOfEarlierFormatsAreReadAndStoredAsCauses(t *testing.T) {
	for sentence, want := range map[string]string{
		"the folder was restored from a backup":                                         "backup",
		"another member holds a later message from this folder, so it is an older copy": "copy",
		"disk damage has cut the log":                                                   "log",
		"disk damage has destroyed the outbox or a part of it":                          "outbox",
		"this folder has been in the channel before":                                    "rejoined",
		"the folder was restored, and may have been in this channel since its backup":   "restored-join",
	} {
		for _, stored := range []string{sentence, want} {
			var r folder.Recovery
			err := json.Unmarshal([]byte(`{"cause":"`+stored+`"}`), &r)
			if again, _ := json.Marshal(r); err != nil || string(again) != `{"cause":"`+want+`"}` || r.Cause.String() != sentence {
				t.Errorf("%q is read as %q, stored as %s: %v", stored, r.Cause, again, err)
			}
		}
	}
}

func TestBackupWaitsForEveryKnownMemberThoughTheyAreNeverOnlineTogether(t *testing.T) {
	a := restored(t)
	a.meet(members{bob}, cat)
	a.expect(39*time.Second, refusal{Cause: folder.CauseBackup, Absent: 1, Strangers: true})
	a.expect(time.Hour, refusal{Cause: folder.CauseBackup, Absent: 1})
	if a.chains != 1 || a.copies != 1 || !a.replaces || a.dials < 120 || a.dials > 200 {
		t.Errorf("%d chains, %d as a copy, %d dials; replaces its original: %v", a.chains, a.copies, a.dials, a.replaces)
	}
	a.meet(nil, bob, cat)
	a.start(evidence{})
	a.expect(time.Minute, refusal{Cause: folder.CauseBackup, Absent: 1})
	a.meet(members{cat}, bob)
	a.expectFree(time.Second)
	a.start(evidence{})
	a.expectFree(0)
}

func TestOnlyLinkedTimeCountsForStrangersAndShortRunsAddUp(t *testing.T) {
	a := restored(t)
	a.expect(time.Hour, refusal{Cause: folder.CauseBackup, Strangers: true})
	a.meet(members{bob})
	var online time.Duration
	for ; a.stored.Recovery.Running() && online < time.Hour; online += 5 * time.Second {
		a.start(evidence{})
		a.run(5 * time.Second)
	}
	if online < 40*time.Second || online > time.Minute {
		t.Errorf("it was online for %v", online)
	}
}

func TestMemberOfACrowdWaitsForATimeAndForNobodyInParticular(t *testing.T) {
	a := newActor(t, folder.Membership{}, evidence{HeadsUnread: true})
	a.crowd = true
	a.meet(members{bob}, cat)
	a.expect(39*time.Second, refusal{Cause: folder.CauseLog, Strangers: true})
	a.expectFree(2 * time.Second)
	if a.copies > 0 || a.replaces {
		t.Error("damage has made it a copy")
	}
}

func TestMemberThatKnowsItsLastMessageWaitsOnlyForThatAndAWholeLog(t *testing.T) {
	a := newActor(t, folder.Membership{}, evidence{Heads: []wire.ID{at(4)}})
	a.meet(members{bob}, cat)
	a.expect(time.Hour, refusal{Cause: folder.CauseLog})
	a.log, a.mending = []wire.ID{at(4)}, true
	a.expect(time.Hour, refusal{Cause: folder.CauseLog})
	a.mending = false
	a.expectFree(time.Second)
}

func TestLoneMemberThatHasAllItsOwnMessagesWaitsFiveSeconds(t *testing.T) {
	a := newActor(t, folder.Membership{}, evidence{Losses: store.Losses{Read: true}})
	a.expect(4900*time.Millisecond, refusal{Cause: folder.CauseLog})
	a.expectFree(400 * time.Millisecond)
}

func TestGiveUpEndsTheWaitForMembersButNotForAMissingMessage(t *testing.T) {
	a := restored(t)
	a.meet(members{bob}, cat)
	a.GiveUp()
	a.expectFree(0)

	a.FoundOwn(a.now, folder.Written{}, at(7))
	a.missing = []wire.ID{at(7)}
	a.expect(time.Minute, refusal{Cause: folder.CauseCopy, Missing: true, Absent: 1})
	a.GiveUp()
	a.expect(time.Minute, refusal{Cause: folder.CauseCopy, Missing: true})
	a.missing, a.log = nil, []wire.ID{at(7)}
	a.expectFree(time.Second)
}

func rejoined(t *testing.T, past folder.Past) *actor {
	past.Follows = []wire.ID{at(5)}
	a := newActor(t, folder.Membership{Past: past, Recovery: folder.Recovery{Cause: folder.CauseRejoined, Awaited: past.Follows, KnowsLast: true}}, evidence{})
	a.missing = []wire.ID{at(5)}
	a.meet(members{bob})
	return a
}

func TestFormerHeadIsDroppedOnlyIfItMayBeGoneAndNoHolderIsAway(t *testing.T) {
	rejoined(t, folder.Past{}).expect(time.Hour, refusal{Cause: folder.CauseRejoined, Missing: true})
	rejoined(t, folder.Past{Expired: []wire.ID{at(5)}}).expectFree(time.Second)

	a := rejoined(t, folder.Past{GoneUnder: 6})
	a.found = map[wire.ID]recovery.Finding{at(5): {Cited: true}}
	a.expect(time.Hour, refusal{Cause: folder.CauseRejoined, Missing: true})

	a = rejoined(t, folder.Past{GoneUnder: 6, Holders: members{cat}})
	a.expect(time.Hour, refusal{Cause: folder.CauseRejoined, Absent: 1})
	a.left = members{cat}
	if a.expectFree(time.Minute); a.IsFormerHead(at(5)) {
		t.Error("a new message would cite what nobody has")
	}
}

func TestPlainCopyHoldsBackKeysUntilItHasAllInReach(t *testing.T) {
	for name, release := range map[string]func(*actor){
		"a comparison":    func(a *actor) { a.missing = nil },
		"nothing to come": func(a *actor) { a.fetches = false },
		"a give-up":       func(a *actor) { a.GiveUp() },
	} {
		a := &actor{t: t, birth: 2, onDisk: folder.Membership{Continuity: folder.Continuity{MadeAt: 1}}, fetches: true, missing: []wire.ID{at(3)}}
		a.meet(members{bob})
		a.start(evidence{})
		a.expectFree(time.Minute)
		shownEarly := a.HasHeldBackKey()
		holds, first := a.HoldsBackKey()
		if _, again := a.HoldsBackKey(); shownEarly || !holds || !first || again || !a.HasHeldBackKey() {
			t.Fatalf("shown early %v, holds %v, first %v and then %v", shownEarly, holds, first, again)
		}
		release(a)
		a.run(time.Second)
		a.meet(nil, bob)
		a.start(evidence{})
		if holds, _ := a.HoldsBackKey(); holds || a.chains > 0 {
			t.Errorf("after %s it holds keys back: %v, and has drawn %d marks", name, holds, a.chains)
		}
	}
}

func TestMessageIsOvertakenIfItIsLowerOrEarlierThanTheFirstNewOne(t *testing.T) {
	a := restored(t)
	returns := func(height, date uint64) bool { return a.Returned(&wire.Message{ID: at(height), Date: date}, false) }
	a.GiveUp()
	if returns(3, 500) {
		t.Error("nothing has been written yet")
	}
	a.Wrote(folder.Written{Height: 40, Date: 1000})
	a.Wrote(folder.Written{Height: 90, Date: 9000})
	got := []bool{returns(40, 0), returns(40, 0), returns(39, 2000), returns(50, 999), returns(51, 1001), returns(52, 0)}
	if want := []bool{true, false, true, true, false, false}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	for height := range uint64(30) {
		returns(height+1, 0)
	}
	if a.run(0); len(a.onDisk.Overtaken) != 16 || a.onDisk.Overtaken[15] != at(30) {
		t.Errorf("stored %v", a.onDisk.Overtaken)
	}
	if a.Examine(a.now, evidence{HeadsUnread: true}); returns(35, 0) {
		t.Error("what a damaged log gets again was in its place")
	}
}
