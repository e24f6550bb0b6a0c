//! The roster as bytes: checksummed records, read up to the first bad one.
//!
//! Damage can therefore make a roster old, but never wrong, and a head with an old roster catches up
//! from the nodes.
//!
//! The checksums are seeded with the fingerprint of the head's secret and versions, so another's roster reads as empty. A
//! head that was started with the wrong ones can hear none of those members, and would declare them all dead.

use tenure_core::RosterRecord;
use tenure_link::frame;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Each is a frame, whose header is the checksum of its payload.
pub(crate) fn encode_records(records: &[RosterRecord], fingerprint: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    for record in records {
        let line = postcard::to_stdvec(record).expect("a record is plain data");
        frame::encode(&mut bytes, &xxh3_64_with_seed(&line, fingerprint), |out| out.extend_from_slice(&line));
    }
    bytes
}

/// The good records that these bytes start with, and how many bytes they take.
pub fn decode_records(bytes: &[u8], fingerprint: u64) -> (Vec<RosterRecord>, usize) {
    let (mut records, mut len) = (Vec::new(), 0);
    while let Ok(Some(body)) = frame::first(&bytes[len..], bytes.len())
        && let Ok((checksum, line)) = frame::decode::<u64>(body)
        && checksum == xxh3_64_with_seed(line, fingerprint)
        && let Ok(record) = postcard::from_bytes(line)
    {
        records.push(record);
        len += frame::PREFIX_BYTES + body.len();
    }
    (records, len)
}

#[cfg(test)]
pub(crate) mod tests {
    use tenure_core::{Horizon, Incarnation, Member, NodeId, Peer, TermId, Verdict};

    use super::*;

    pub(crate) fn line(node: u64, verdict: Option<Verdict>) -> RosterRecord {
        let incarnation = Incarnation::unassigned(NodeId(node));
        let peer = Peer { incarnation, address: ([127, 0, 0, 1], 1).into() };
        RosterRecord::Line(Member { peer, profile: None, verdict })
    }

    #[test]
    fn any_cut_or_flipped_bit_loses_only_the_records_from_there_on() {
        let records = [
            line(1, None),
            line(2, Some(Verdict::Silent)),
            RosterRecord::Horizon(Horizon([(TermId(1), 1)].into())),
        ];
        let bytes = encode_records(&records, 1);
        assert_eq!(decode_records(&bytes, 2).0, []);
        for bit in 0..8 * bytes.len() {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            let (before, _) = decode_records(&bytes[..bit / 8], 1);
            assert!(records.starts_with(&before) && before.len() < records.len());
            assert_eq!(decode_records(&flipped, 1).0, before);
        }
    }
}
