//! `tenure release`: frees a shared name whose actor was lost in silence together with its owner.

use anyhow::{Result, bail};
use tenure_core::{ActorName, NameRelease};
use tenure_link::Credentials;

use crate::arguments::Release;

pub(crate) fn run(Release { name, namespace, target }: Release, credentials: Credentials) -> Result<()> {
    let subject = format!("name {name:?} in the namespace {namespace:?}");
    match target.cluster(credentials)?.release_name(ActorName { namespace: Some(namespace), name })? {
        NameRelease::Released => eprintln!("The {subject} has been released."),
        NameRelease::WasFree => eprintln!("No actor has the {subject}."),
        NameRelease::Refused(node) => bail!(
            "the {subject} belongs to an actor whose creator, on node {node}, has not been declared dead; \
             end that actor with tenure.kill(), or its job with `tenure kill`"
        ),
    }
    Ok(())
}
