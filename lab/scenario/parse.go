package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"time"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

// Load reads and validates the scenario file at path.
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads and validates a scenario. Its error names each key that is wrong.
func Parse(data []byte) (*Scenario, error) {
	if !utf8.Valid(data) {
		return nil, errors.New("the file is not in UTF-8, which TOML requires: save it again as UTF-8")
	}
	var values map[string]any
	if err := toml.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &values); err != nil {
		if located, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := located.Position()
			return nil, fmt.Errorf("line %d: %w\n%s", line, err, located.String())
		}
		return nil, err
	}
	var found problems
	s := readTable("", values, &found, readScenario)
	if len(found) > 0 {
		return nil, errors.Join(found...)
	}
	if err := s.Validate(); err != nil {
		return nil, err
	}
	return s, nil
}

func readScenario(t *table) *Scenario {
	return &Scenario{
		Name:             get(t, "name", as[string]("a name in quotes"), "example"),
		Seed:             get(t, "seed", as[int64]("a whole number"), 1),
		Warmup:           get(t, "warmup", duration, 20*time.Second),
		Duration:         need(t, "duration", duration),
		Settle:           get(t, "settle", duration, 120*time.Second),
		Participants:     need(t, "participants", whole),
		Introducers:      get(t, "introducers", whole, 3),
		Keepers:          get(t, "keepers", whole, 0),
		KeeperUplinkMbit: get(t, "keeper_uplink_mbit", whole, DefaultKeeperUplinkMbit),
		Phone:            child(t, "phone", readPhone),
		Network:          child(t, "network", readNetwork),
		Sleep:            child(t, "sleep", readSleep),
		Channels:         children(t, "channels", readChannels),
		Faults:           children(t, "faults", readFault),
	}
}

func readPhone(t *table) Phone {
	return Phone{
		Sync:   get(t, "sync", duration, 5*time.Millisecond),
		Verify: get(t, "verify", duration, 30*time.Microsecond),
		Packet: get(t, "packet", duration, 0),
	}
}

func readSleep(t *table) Sleep {
	if t.values == nil {
		return Sleep{}
	}
	return Sleep{
		Share:     need(t, "share", number),
		LookEvery: get(t, "look_every", duration, 10*time.Minute),
		AwakeFor:  get(t, "awake_for", pair(duration), Range[time.Duration]{5 * time.Second, 30 * time.Second}),
		ColdShare: get(t, "cold_share", number, 0),
		PushDelay: get(t, "push_delay", pair(duration), Range[time.Duration]{200 * time.Millisecond, 2 * time.Second}),
		PushLoss:  get(t, "push_loss", number, 0),
	}
}

func readNetwork(t *table) Network {
	return Network{
		LossIn:       get(t, "loss_in", pair(number), Range[float64]{0.10, 0.20}),
		LossOut:      get(t, "loss_out", pair(number), Range[float64]{}),
		LossBurst:    get(t, "loss_burst", duration, 0),
		Delay:        get(t, "delay", pair(duration), Range[time.Duration]{10 * time.Millisecond, 30 * time.Millisecond}),
		Jitter:       get(t, "jitter", duration, 10*time.Millisecond),
		Duplicate:    get(t, "duplicate", number, 0),
		UplinkMbit:   get(t, "uplink_mbit", pair(number), Range[float64]{10, 10}),
		DownlinkMbit: get(t, "downlink_mbit", pair(number), Range[float64]{30, 30}),
		NAT:          get(t, "nat", number, 0),
		SymmetricNAT: get(t, "symmetric_nat", number, 0),
		NATTimeout:   get(t, "nat_timeout", pair(duration), Range[time.Duration]{30 * time.Second, 30 * time.Second}),
	}
}

func readChannels(t *table) Channels {
	c := Channels{
		Count:        get(t, "count", whole, 1),
		Members:      need(t, "members", pair(whole)),
		Rate:         need(t, "rate", pair(number)),
		AuthorSkew:   get(t, "author_skew", number, 1),
		ReplyShare:   get(t, "reply_share", number, 0.3),
		SizeMedian:   get(t, "size_median", whole, 60),
		SizeMax:      get(t, "size_max", whole, 4096),
		Backlog:      get(t, "backlog", whole, 0),
		Bursts:       children(t, "bursts", readBurst),
		RetainShare:  get(t, "retain_share", number, 0),
		RetainBytes:  get(t, "retain_bytes", whole, 0),
		RetainAge:    get(t, "retain_age", duration, 0),
		Owned:        get(t, "owned", as[bool]("true or false"), false),
		FromNowShare: get(t, "from_now_share", number, 0),
		Servers:      get(t, "servers", whole, 0),
		Keepers:      get(t, "keepers", whole, 0),
		PushShare:    get(t, "push_share", number, 0),
	}
	c.SizeP99 = get(t, "size_p99", whole, max(600, c.SizeMedian))
	return c
}

func readBurst(t *table) Burst {
	return Burst{
		At:     get(t, "at", duration, 20*time.Second),
		For:    get(t, "for", duration, 5*time.Second),
		Factor: get(t, "factor", number, 3),
	}
}

func readFault(t *table) Fault {
	f := Fault{
		Kind:  need(t, "kind", oneOf[Kind](kindNames)),
		At:    need(t, "at", duration),
		Every: get(t, "every", duration, 0),
		For:   get(t, "for", pair(duration), Range[time.Duration]{2 * time.Second, 10 * time.Second}),
		Share: get(t, "share", number, 0.003),
		Count: get(t, "count", whole, 0),
		Who:   get(t, "who", oneOf[Who](whoNames), Random),
	}
	f.Until = get(t, "until", duration, max(60*time.Second, f.At))
	if t.has("count") {
		f.Share = 0
		if t.has("share") {
			t.problems.add(t.path+"count", "give count or share, not both")
		}
	}
	if t.has("every") && f.Every == 0 {
		t.problems.add(t.path+"every", "want a duration above zero; leave the key out for a single round")
	}
	switch f.Kind {
	case Partition:
		f.OneWay = get(t, "one_way", as[bool]("true or false"), false)
	case Pause:
		f.ClockStops = get(t, "clock_stops", as[bool]("true or false"), false)
	case Rollback:
		f.Age = need(t, "age", duration)
	case ClockSkew:
		f.Offset = need(t, "offset", pair(duration))
	default:
	}
	return f
}
