package channelserver

func (s backend) KeepsUp() bool { return s.config.Seats.KeepsUp(s.config.ID) }
