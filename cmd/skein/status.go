package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"text/tabwriter"
	"time"

	"golang.org/x/term"

	"kestrel.example/skein/internal/app/chat"
	"kestrel.example/skein/internal/app/page"
	"kestrel.example/skein/internal/app/view"
)

// statusTimeout is far longer than a healthy node takes to answer.
const statusTimeout = 5 * time.Second

type statusCommand struct {
	Dir  string `default:"${folders}/node" type:"path" placeholder:"DIR" help:"The folder of a running \"skein node\" (default: ${default})."`
	JSON bool   `name:"json" help:"Print one JSON object instead of a table."`
}

type nodeStatus struct {
	view.Node
	Channels []view.Channel `json:"channels"`
}

func (c *statusCommand) Run(ctx context.Context) error {
	url, urlErr := readSetting(c.Dir, urlFile)
	token, tokenErr := readSetting(c.Dir, tokenFile)
	if err := cmp.Or(urlErr, tokenErr); err != nil {
		return fmt.Errorf(`this asks "skein node", which has not run in %s: %w`, c.Dir, err)
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var s nodeStatus
	pass, err := page.Pass(ctx, url, token)
	if err == nil {
		err = cmp.Or(get(ctx, url+"/v1/node", pass, &s), get(ctx, url+"/v1/channels", pass, &s))
	}
	if err != nil {
		return fmt.Errorf("the node in %s does not answer: %w", c.Dir, err)
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(s)
	}
	if term.IsTerminal(int(os.Stdout.Fd())) { // the pass stays out of logs
		url = page.Link(url, pass)
	}
	return s.print(url)
}

func get(ctx context.Context, url, pass string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+pass)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return json.NewDecoder(response.Body).Decode(into)
}

func (s nodeStatus) print(url string) error {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "key\t%s\nlisten\t%s\n", s.Key, s.Listen)
	if s.Public != "" {
		fmt.Fprintf(w, "seen as\t%s (reachable by strangers: %t)\n", s.Public, s.Reachable)
	}
	if s.Metered || s.Asleep {
		fmt.Fprintf(w, "mode\tmetered: %t, asleep: %t\n", s.Metered, s.Asleep)
	}
	fmt.Fprintf(w, "page\t%s\n\n", url)
	if len(s.Channels) == 0 {
		fmt.Fprintln(w, "in no channel")
		return w.Flush()
	}
	fmt.Fprintln(w, "CHANNEL\tNAME\tMESSAGES\tUNCONFIRMED\tNEIGHBOURS\tSTATE")
	for _, c := range s.Channels {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%d\t%s\n", c.ID, chat.Printable(c.Name), c.Messages, c.Outbox, len(c.Neighbours), c.Summary())
	}
	return w.Flush()
}
