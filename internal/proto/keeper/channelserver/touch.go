package channelserver

func (s backend) HearsSibling() bool { return s.config.Seats.ListHolds(s.config.ID) }
