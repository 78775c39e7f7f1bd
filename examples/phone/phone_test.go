package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/mobile"
)

// listings returns the tutorial's blocks of code in a language.
func listings(language string) (blocks []string) {
	page := string(must(os.ReadFile("../../docs/tutorial.md")))
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(page, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

func TestTheTutorialListsThisProgramsCode(t *testing.T) {
	var source strings.Builder
	for _, name := range must(filepath.Glob("*.go")) {
		source.Write(must(os.ReadFile(name)))
	}
	blocks := listings("go")
	if len(blocks) == 0 {
		t.Fatal("the tutorial has no listings")
	}
	for _, block := range blocks {
		if !strings.Contains(source.String(), block) {
			t.Errorf("no file has this listing:\n%s", block)
		}
	}
}

func TestTheProgramPrintsWhatTheTutorialShows(t *testing.T) {
	t.Parallel()
	gateway, nextPush := nodetest.StartGateway(t)
	fleet := nodetest.StartFleet(t, gateway)
	var out strings.Builder
	s := newStory(&out, t.TempDir())
	defer s.close()
	s.withoutServers()
	s.withKeepers(fleet.Pass, gateway, nextPush)
	if want := strings.Join(listings("text"), ""); out.String() != want {
		t.Errorf("the program prints\n%s\nand the tutorial shows\n%s", &out, want)
	}
}

func alone(t *testing.T) *phone {
	p := &phone{name: "Ann", dir: t.TempDir()}
	p.start()
	t.Cleanup(func() { check(p.Close()) })
	p.channel = must(p.Create("notes", ""))
	return p
}

func wantTexts(t *testing.T, p *phone, want ...string) {
	t.Helper()
	var got []string
	for _, row := range p.await(len(want)) {
		got = append(got, row.Text)
	}
	if !slices.Equal(got, want) {
		t.Errorf("the app has %q, and should have %q", got, want)
	}
}

func TestDraftsThatACrashLeftBehindArePostedOnce(t *testing.T) {
	t.Parallel()
	p := alone(t)
	sent, unsent := Draft{Key: "a", Channel: p.channel.ID(), Text: "sent"}, Draft{Key: "b", Channel: p.channel.ID(), Text: "unsent"}
	check(p.db.Update(func(tables *Tables) { tables.Drafts = []Draft{sent, unsent} }))
	must(p.channel.Send(sent.Key, []byte(sent.Text)))
	check(p.Close())
	p.start()
	p.say("last")
	wantTexts(t, p, "sent", "unsent", "last")
	if logged, left := must(p.channel.Latest(9)).Len(), p.db.Read().Drafts; logged != 3 || len(left) != 0 {
		t.Errorf("the log has %d messages, and these drafts are left: %v", logged, left)
	}
}

func TestNoDraftOvertakesOneThatHasFailed(t *testing.T) {
	t.Parallel()
	p := alone(t)
	check(p.db.Update(func(tables *Tables) {
		tables.Drafts = []Draft{{Key: "a", Channel: p.channel.ID(), Text: "first", ReplyTo: "no ID"}}
	}))
	if _, err := p.Send(Draft{Channel: p.channel.ID(), Text: "second"}); err == nil {
		t.Error("the second draft was sent ahead of the first")
	}
	check(p.db.Update(func(tables *Tables) { tables.Drafts[0].ReplyTo = "" }))
	check(p.RetryDrafts())
	wantTexts(t, p, "first", "second")
}

func TestTheNodeSleepsOnlyAfterTheLastPush(t *testing.T) {
	t.Parallel()
	p := alone(t)
	p.OnBackground()
	endFirst, endSecond := p.stayAwake(), p.stayAwake()
	check(p.channel.Wake())
	for i, end := range []func(){endFirst, endSecond} {
		end()
		err := p.channel.Sync(1)
		if asleep := err != nil && mobile.ErrorCode(err.Error()) == "asleep"; asleep != (i == 1) {
			t.Errorf("after %d of 2 pushes the channel sleeps: %v", i+1, asleep)
		}
	}
}

func TestAStalePositionRepeatsNoMessage(t *testing.T) {
	t.Parallel()
	p, other := alone(t), alone(t)
	p.say("one")
	other.say("elsewhere")
	p.await(1)
	other.await(1)
	check(p.db.Update(func(tables *Tables) { tables.Positions[p.channel.ID()] = other.channel.End() }))
	check(p.Close())
	p.start()
	p.say("two")
	wantTexts(t, p, "one", "two")
}
