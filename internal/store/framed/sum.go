package framed

import (
	"hash/crc32"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func Checksum(seed uint32, data []byte) uint32 { return crc32.Update(seed, castagnoli, data) }

// Mix folds a value into a running hash, with the finaliser of SplitMix64. It need not resist an attacker,
// since other members never see a position or its salt.
func Mix(hash, value uint64) uint64 {
	x := hash + 0x9e3779b97f4a7c15*(value+1)
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func BoolByte(b bool) byte {
	if b {
		return 1
	}
	return 0
}
