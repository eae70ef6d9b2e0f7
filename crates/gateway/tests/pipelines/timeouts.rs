//! A blocking pop is answered within 2.5 s of its timeout, whatever becomes of its lease.

use wire::Outcome;

use crate::rig::{NEAR, Rig};

#[test]
fn a_pop_whose_lease_lapses_after_its_timeout_gets_no_more_time() {
    for parks_again in [false, true] {
        let mut rig = Rig::new();
        let client = rig.client();
        rig.send(client, "BLPOP bar 1\r\n");
        assert_eq!(rig.requests(), [(NEAR[0], "write")]);
        rig.tell(NEAR[0], 1, 1, Outcome::Parked);
        assert!(rig.wait(client, 2000).is_empty());
        rig.tell(NEAR[0], 2, 1, Outcome::Void);
        assert_eq!(rig.requests(), [(NEAR[0], "write")]);
        if parks_again {
            rig.tell(NEAR[0], 3, 2, Outcome::Parked);
        }
        assert_eq!(rig.wait(client, 1500), ["-UNKNOWN"], "parks again: {parks_again}");
    }
}
