package main

import (
	"fmt"

	"kestrel.example/skein/mobile"
)

// ChannelList returns a line for each channel, with what the keepers have and this phone lacks.
func (a *App) ChannelList() ([]string, error) {
	summaries, err := a.node.Summaries(patience)
	if err != nil {
		return nil, err
	}
	var lines []string
	for i := range summaries.Len() {
		s := summaries.Get(i)
		channel, err := a.node.Channel(s.Channel)
		if err != nil {
			return nil, err
		}
		line := channel.Name()
		if s.Code == "" { // otherwise the channel has no keepers, or they have not answered
			line += fmt.Sprintf(" (%d new, %d for you)", s.NewMessages, s.MentionCount)
		}
		lines = append(lines, line)
	}
	return lines, nil
}

// Newest returns a channel's last messages from its keepers, however far behind this phone is.
func Newest(channel *mobile.Channel, count int) ([]Row, error) {
	page, err := channel.Preview().Latest(count, patience)
	if err != nil {
		return nil, err
	}
	var rows []Row
	for i := range page.Len() {
		m := page.Get(i)
		if len(m.Payload) > 0 {
			rows = append(rows, Row{m.Post, m.ID, m.Author, string(m.Payload)})
		}
	}
	return rows, nil
}
