package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"kestrel.example/skein/internal/dedicated"
	"kestrel.example/skein/lab/swarm"
)

// defaultPort is the first port of a slice's nodes: below the range that systems hand out.
const defaultPort = 7000

// sliceFlags are the flags that slice and confer share.
type sliceFlags struct {
	swarm.Slice
	hosts string
	port  uint
}

func newSliceFlags(set *flag.FlagSet, portUse string) *sliceFlags {
	f := new(sliceFlags)
	set.IntVar(&f.Index, "index", 0, "this machine's place in the list, from 0")
	set.StringVar(&f.hosts, "hosts", "", "all machines, with commas between them; lab{0..9} stands for lab0 to lab9")
	set.UintVar(&f.port, "port", defaultPort, portUse)
	set.StringVar(&f.Records, "records", "", "the `folder` for the evidence, on a disk that no fault hits")
	return f
}

// resolve fills in the hosts and the port, once the flags are parsed.
func (f *sliceFlags) resolve(ctx context.Context) (err error) {
	f.Port = uint16(min(f.port, math.MaxUint16))
	f.Hosts, err = resolveHosts(ctx, f.hosts)
	return err
}

func sliceCommand(ctx context.Context, args []string) error {
	flags := newSwarmFlags("slice FILE --index N --hosts LIST --start TIME --disks FOLDER --records FOLDER [flags]")
	s := newSliceFlags(flags.set, "the first of this machine's UDP ports, one a phone and one for pushes")
	start := flags.set.Int64("start", 0, "when the warm-up begins, in Unix `seconds`")
	flags.set.StringVar(&s.Disks, "disks", "", "the `folder` for the phones' disks")
	flags.set.BoolVar(&s.KeepersApart, "keepers-apart", false, "give each keeper one of the last machines to itself")
	c, err := flags.config(args)
	if err != nil {
		return err
	}
	if s.hosts == "" || *start == 0 {
		return errors.New("--hosts and --start are needed")
	}
	if err := s.resolve(ctx); err != nil {
		return err
	}
	s.Zero = time.Unix(*start, 0)
	c.Slice = s.Slice
	if s.KeepersApart && s.Index >= len(s.Hosts)-c.Scenario.Keepers {
		dedicated.Apply(ctx)
	}
	return swarm.RunSlice(ctx, c)
}

func resolveHosts(ctx context.Context, list string) (hosts []netip.Addr, err error) {
	for item := range strings.SplitSeq(list, ",") {
		names, err := expandRange(strings.TrimSpace(item))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
			if err != nil {
				return nil, err
			}
			hosts = append(hosts, found[0].Unmap())
		}
	}
	return hosts, nil
}

// expandRange turns "a{1..3}b" into a1b, a2b and a3b.
func expandRange(pattern string) (names []string, err error) {
	prefix, rest, ranged := strings.Cut(pattern, "{")
	if !ranged {
		return []string{pattern}, nil
	}
	inner, suffix, closed := strings.Cut(rest, "}")
	numbers, err := parseRange(inner)
	if err != nil || !closed {
		return nil, fmt.Errorf("%q has no range such as {0..9}", pattern)
	}
	for _, n := range numbers {
		names = append(names, prefix+strconv.Itoa(n)+suffix)
	}
	return names, nil
}

// parseRange reads "3..5" as 3, 4 and 5.
func parseRange(text string) (numbers []int, err error) {
	var first, last uint16
	if _, err := fmt.Sscanf(text+"\n", "%d..%d\n", &first, &last); err != nil || last < first {
		return nil, fmt.Errorf("%q is not a range such as 0..9", text)
	}
	for n := int(first); n <= int(last); n++ {
		numbers = append(numbers, n)
	}
	return numbers, nil
}
