package judge

import (
	"bytes"
	"compress/zlib"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/fnv"
)

// sheet holds one round's findings on some nodes.
type sheet struct {
	// Run is the examiner's fingerprint, and Nodes how many nodes the sheet covers.
	Run          uint64
	Round, Nodes int

	Facts      facts
	Recoveries []recovery
	Tally      tally
}

// Merge joins sheets of one round. Any grouping and any order give the same report.
func Merge(sheets ...[]byte) ([]byte, error) {
	var all sheet
	for i, data := range sheets {
		next, err := decode(data)
		if err != nil {
			return nil, err
		}
		if i > 0 && (next.Run != all.Run || next.Round != all.Round) {
			return nil, errors.New("the sheets are of different runs or rounds")
		}
		all.Run, all.Round = next.Run, next.Round
		all.merge(next)
	}
	return all.encode()
}

func (s *sheet) merge(other *sheet) {
	s.Nodes += other.Nodes
	s.Facts.merge(&other.Facts)
	s.Recoveries = append(s.Recoveries, other.Recoveries...)
	s.Tally.merge(&other.Tally)
}

func (s *sheet) encode() ([]byte, error) {
	var data bytes.Buffer
	packer := zlib.NewWriter(&data)
	err := errors.Join(gob.NewEncoder(packer).Encode(s), packer.Close())
	return data.Bytes(), err
}

func decode(data []byte) (*sheet, error) {
	var s sheet
	var plain bytes.Buffer
	unpacker, err := zlib.NewReader(bytes.NewReader(data))
	if err == nil {
		_, err = plain.ReadFrom(unpacker) // to the end, where the checksum is
	}
	if err == nil {
		err = gob.NewDecoder(&plain).Decode(&s)
	}
	if err != nil {
		return nil, fmt.Errorf("damaged sheet: %w", err)
	}
	return &s, nil
}

// fingerprint tells runs apart that must not be judged together.
func (x *Examiner) fingerprint() uint64 {
	hash := fnv.New64a()
	_, _ = fmt.Fprint(hash, *x.plan.Scenario) // a hash never fails
	sum := hash.Sum64()
	for _, hit := range x.history.Hits {
		if hit.Fault != napFault {
			sum = sum*31 + uint64(hit.Node) + uint64(hit.End)
		}
	}
	return sum
}
