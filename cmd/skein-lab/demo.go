package main

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm"
	"kestrel.example/skein/lab/swarm/record"
)

//go:embed demo.toml
var demoScenario []byte

// The phones send the lab's checkable bytes. The demo shows each message as one of these lines.
var (
	demoNames   = strings.Fields("Ada Ben Cleo Dev Eva Finn Gita Hugo Ines Jon Kai Lena")
	demoOpeners = []string{
		"Who is coming on Saturday?", "Has anyone seen the blue ladder?", "Can we start at ten?",
		"Is the bridge still closed?", "Shall I bring soup?", "Does anyone have a spare key?", "Where do we park?",
	}
	demoReplies = []string{"I'll find out.", "Good question.", "Ask Lena, she knows.", "I was wondering too.", "Give me a minute."}
)

// demoLag is how far the story runs behind the run, so that all phones' events can be put in order.
const demoLag = 300 * time.Millisecond

func demoCommand(ctx context.Context, args []string) error {
	if rest, err := parseFlags(newFlags("demo"), args); err != nil {
		return err
	} else if len(rest) > 0 {
		return fmt.Errorf("demo takes no arguments, but got %q", rest[0])
	}
	s, err := scenario.Parse(demoScenario)
	if err != nil {
		return err
	}
	start, err := phoneStarter(false)
	if err != nil {
		return err
	}
	fmt.Printf("%d phones, each a process with its own socket and folder. The network drops %.0f%% of all packets.\n\n",
		s.Participants, 100*s.Network.LossIn.Low)
	story := newStory(s)
	r, err := swarm.Run(ctx, swarm.Config{
		Scenario: s, System: swarm.Skein{}, Command: start,
		Watch: story.watch, Progress: func(p swarm.Progress) { story.tell(p.Now.Add(-demoLag)) },
	})
	fmt.Println()
	return conclude(r, err, false)
}

// story turns the apps' records into lines to read.
type story struct {
	*scenario.Scenario
	replies map[plan.Seq]bool
	repairs map[storyRepair]bool
	lines   []storyLine
}

type storyRepair struct {
	node int
	id   string
}

type storyLine struct {
	at   mono.Time
	text string
}

func newStory(s *scenario.Scenario) *story {
	st := &story{Scenario: s, replies: map[plan.Seq]bool{}, repairs: map[storyRepair]bool{}}
	schedule := plan.New(s).NewSchedule()
	for _, hit := range schedule.Hits {
		st.add(hit.At, "  x %s is killed", demoNames[hit.Node])
		st.add(hit.End, "  + %s starts again", demoNames[hit.Node])
	}
	for phone := range s.Participants {
		for _, slot := range schedule.Slots(phone) {
			st.replies[slot.Seq] = slot.Reply
		}
	}
	return st
}

func (st *story) add(at mono.Time, format string, args ...any) {
	st.lines = append(st.lines, storyLine{at, fmt.Sprintf(format, args...)})
}

func (st *story) watch(node int, e record.Event) {
	name, repair := demoNames[node], storyRepair{node, e.ID.String()}
	switch e.Kind {
	case record.Sending:
		if st.replies[e.Seq] {
			st.add(e.At, "#%-3d  ↳ %s: %s", e.Seq, name, demoReplies[int(e.Seq)%len(demoReplies)])
		} else {
			st.add(e.At, "#%-3d %s: %s", e.Seq, name, demoOpeners[int(e.Seq)%len(demoOpeners)])
		}
	case record.Repaired:
		st.repairs[repair] = true
	case record.Got:
		if st.repairs[repair] {
			st.add(e.At, "  ~ %s lacked #%d and fetched it from a neighbour", name, e.Seq)
		}
	default:
	}
}

// tell prints the lines up to a time.
func (st *story) tell(until mono.Time) {
	slices.SortStableFunc(st.lines, func(a, b storyLine) int { return cmp.Compare(a.at, b.at) })
	for ; len(st.lines) > 0 && st.lines[0].at <= until; st.lines = st.lines[1:] {
		fmt.Printf("%5.1f s  %s\n", st.lines[0].at.Sub(st.Start()).Seconds(), st.lines[0].text)
	}
}
