//! From what a worker says at the end of a task to an outcome, with the outputs in the store.

use smallvec::SmallVec;

use super::slot::Slot;
use crate::context::Services;
use crate::{Body, CopyId, Ending, Extent, INLINE_BYTES, Outcome, Output, Payload, ProcessId, Reach, Sealed};

/// Throws the outputs away, leaving the store as it was.
pub(super) fn discard(process: ProcessId, ending: Ending, services: &mut Services) {
    let Ending::Returned { outputs, .. } = ending else { return };
    for output in outputs {
        if let Payload::Written(extent) = output.payload {
            take_draft(process, extent, services);
            services.store.unpin(extent);
        }
    }
}

/// Stores all the outputs, or none.
pub(super) fn store(
    process: ProcessId,
    slot: &Slot,
    ending: Ending,
    took_us: u32,
    services: &mut Services,
) -> Outcome {
    let (sealed, loaded_names, ran_us) = match ending {
        Ending::Returned { outputs, loaded_names, ran_us } => (outputs, loaded_names, ran_us),
        Ending::Raised { exception, retry } => return Outcome::Raised { exception, retry },
        Ending::NoRoom(full) => return Outcome::NoRoom(full),
        Ending::Abandoned => return Outcome::HandedBack,
    };
    let (task, job) = (slot.attempt.task, slot.template.job.driver);
    let (mut outputs, mut copies, mut refusal) = (SmallVec::new(), SmallVec::<[_; 1]>::new(), None);
    for (index, Sealed { payload, checksum, digest, opaque_type, inner }) in sealed.into_iter().enumerate() {
        let extent = match payload {
            Payload::Bytes(bytes) if (bytes.len() as u64) < INLINE_BYTES => {
                outputs.push(Output { body: Body::Inline(bytes), digest, opaque_type, inner });
                continue;
            }
            Payload::Bytes(bytes) => services.store.write(bytes, &mut services.cx),
            Payload::Written(extent) => Ok(take_draft(process, extent, services)),
        };
        match extent {
            Ok(extent) => {
                copies.push((CopyId { result: task.owner.result(task.seq.nth(index)), checksum }, extent));
                outputs.push(Output {
                    body: Body::Stored { checksum, size: extent.len },
                    digest,
                    opaque_type,
                    inner,
                });
            }
            Err(full) => refusal = Some(full),
        }
    }
    if let Some(full) = refusal {
        copies.into_iter().for_each(|(_, extent)| services.store.unpin(extent));
        return Outcome::NoRoom(full);
    }
    copies.into_iter().for_each(|(copy, extent)| services.store.insert(copy, extent, job));
    Outcome::Returned {
        outputs,
        reach: if loaded_names { Reach::Names } else { slot.reach },
        ran_us: ran_us.max(1),
        took_us: slot.delay_us.map(|delay_us| delay_us.saturating_add(took_us)),
    }
}

/// The draft's pin passes to the caller.
fn take_draft(process: ProcessId, extent: Extent, services: &mut Services) -> Extent {
    assert!(
        services.processes.account(process).drafts.remove(&extent),
        "{extent:?} was not {process:?}'s to write"
    );
    extent
}
