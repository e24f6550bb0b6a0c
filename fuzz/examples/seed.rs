//! Writes each target's samples to `corpus/<target>/`, and prints the targets' names.

use std::path::Path;
use std::{fs, io};

fn main() -> io::Result<()> {
    for (target, samples) in tenure_fuzz::samples::all() {
        let folder = Path::new("corpus").join(target);
        fs::create_dir_all(&folder)?;
        for (index, sample) in samples.iter().enumerate() {
            fs::write(folder.join(format!("sample-{index}")), sample)?;
        }
        println!("{target}");
    }
    Ok(())
}
