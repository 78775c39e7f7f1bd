package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm"
)

// defaultPort is the first port of a slice's nodes: below the range that systems hand out.
const defaultPort = 7000

func init() {
	commands["slice"] = command{"run one machine's part of a scenario", sliceCommand}
	commands["examine"] = command{"reduce one machine's records to a sheet for judge", examineCommand}
	commands["judge"] = command{"merge all machines' sheets, and after the last round print the report", judgeCommand}
}

func sliceCommand(ctx context.Context, args []string) error {
	flags := newSwarmFlags("slice FILE --index N --hosts LIST --start TIME --disks FOLDER --records FOLDER [flags]")
	var s swarm.Slice
	flags.set.IntVar(&s.Index, "index", 0, "this machine's place in the list, from 0")
	hosts := flags.set.String("hosts", "", "all machines, with commas between them; lab{0..9} stands for lab0 to lab9")
	port := flags.set.Uint("port", defaultPort, "the first of this machine's UDP ports, one a phone")
	start := flags.set.Int64("start", 0, "when the warm-up begins, in Unix `seconds`")
	flags.set.StringVar(&s.Disks, "disks", "", "the `folder` for the phones' disks")
	flags.set.StringVar(&s.Records, "records", "", "the `folder` for the evidence, on a disk that no fault hits")
	c, err := flags.config(args)
	if err != nil {
		return err
	}
	if *hosts == "" || *start == 0 {
		return errors.New("--hosts and --start are needed")
	}
	if s.Hosts, err = resolveHosts(ctx, *hosts); err != nil {
		return err
	}
	s.Port, s.Zero = uint16(min(*port, math.MaxUint16)), time.Unix(*start, 0)
	c.Slice = s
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

func examineCommand(_ context.Context, args []string) error {
	flags := newFlags("examine --records FOLDER [--dossier FILE] --sheet FILE")
	records := flags.String("records", "", "the `folder` that slice was given")
	dossier := flags.String("dossier", "", "the `file` that judge wrote last; none in the first round")
	out := flags.String("sheet", "", "the `file` to write")
	if rest, err := parseFlags(flags, args); err != nil {
		return err
	} else if len(rest) > 0 || *records == "" || *out == "" {
		return fmt.Errorf("want: skein-lab %s", flags.Name())
	}
	var d swarm.Dossier
	if *dossier != "" {
		if err := readFile(*dossier, &d); err != nil {
			return err
		}
	}
	sheet, err := swarm.Examine(*records, &d)
	if err != nil {
		return err
	}
	return writeFile(*out, sheet)
}

func judgeCommand(_ context.Context, args []string) error {
	flags := newFlags("judge --dossier FILE [flags] SHEET...")
	path := flags.String("dossier", "", "the `file` that gathers the rounds; made if absent")
	asJSON := flags.Bool("json", false, "print the report as JSON")
	var declared []declaration
	for _, kind := range []scenario.Kind{scenario.Pause, scenario.Partition} {
		flags.Func(kind.String(), "in the first round, declare a "+kind.String()+" of slices from outside: `FIRST..LAST,AT,FOR`, such as 0..9,20s,15s",
			func(text string) error {
				d, err := parseDeclaration(kind, text)
				declared = append(declared, d)
				return err
			})
	}
	files, err := parseFlags(flags, args)
	if err != nil {
		return err
	} else if *path == "" {
		return fmt.Errorf("want: skein-lab %s", flags.Name())
	}
	var d swarm.Dossier
	if err := readFile(*path, &d); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !d.Complete() || len(files) > 0 {
		if err := gather(&d, files, declared); err != nil {
			return err
		}
		if err := writeFile(*path, &d); err != nil {
			return err
		}
	}
	if !d.Complete() {
		fmt.Fprintf(os.Stderr, "Next, run examine on every machine with %s, and judge with the new sheets.\n", *path)
		return nil
	}
	r, err := d.Report()
	return conclude(r, err, *asJSON)
}

func gather(d *swarm.Dossier, files []string, declared []declaration) error {
	if d.Round() > 0 && len(declared) > 0 {
		return errors.New("--pause and --partition belong to the first round")
	}
	sheets := make([]*swarm.Sheet, len(files))
	for i, file := range files {
		sheets[i] = new(swarm.Sheet)
		if err := readFile(file, sheets[i]); err != nil {
			return err
		}
	}
	if err := d.Add(sheets); err != nil {
		return err
	}
	for _, fault := range declared {
		if slices.Max(fault.machines) >= len(d.Notes) {
			return fmt.Errorf("--%s names slice %d, but the run has %d", fault.kind, slices.Max(fault.machines), len(d.Notes))
		}
		at := d.Notes[0].Scenario.Start().Add(fault.at)
		d.Declared = append(d.Declared, swarm.Outage{Kind: fault.kind, Machines: fault.machines, At: at, End: at.Add(fault.length)})
	}
	return nil
}

// declaration is an outside fault as the command line gives it. at counts from the start of sending.
type declaration struct {
	kind       scenario.Kind
	machines   []int
	at, length time.Duration
}

func parseDeclaration(kind scenario.Kind, text string) (declaration, error) {
	parts := strings.Split(text, ",")
	if len(parts) != 3 {
		return declaration{}, errors.New("want FIRST..LAST,AT,FOR")
	}
	machines, rangeErr := parseRange(parts[0])
	at, atErr := time.ParseDuration(parts[1])
	length, lengthErr := time.ParseDuration(parts[2])
	return declaration{kind, machines, at, length}, errors.Join(rangeErr, atErr, lengthErr)
}

func readFile[T swarm.Sheet | swarm.Dossier](path string, into *T) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := swarm.Read(f, into); err != nil {
		return fmt.Errorf("%s is damaged or not the right kind of file: %w", path, err)
	}
	return nil
}

func writeFile[T swarm.Sheet | swarm.Dossier](path string, value *T) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(swarm.Write(f, value), f.Close())
}
