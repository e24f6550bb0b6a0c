//! Makes the loaded libraries call other functions in place of some of the C library's.
//!
//! A library reaches each function of another through a slot in its global offset table. This fills those slots anew.

use std::collections::BTreeSet;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{ptr, slice};

use libc::{Elf64_Phdr, Elf64_Sym, dl_phdr_info};

const DT_PLTRELSZ: usize = 2;
const DT_STRTAB: usize = 5;
const DT_SYMTAB: usize = 6;
const DT_RELA: usize = 7;
const DT_RELASZ: usize = 8;
const DT_JMPREL: usize = 23;
const DT_RELACOUNT: usize = 0x6fff_fff9;

#[repr(C)]
struct Relocation {
    offset: usize,
    /// Its upper half is the number of a symbol.
    info: usize,
    addend: isize,
}

/// The addresses of functions, by the names of those that they replace.
pub type Replacements = rustc_hash::FxHashMap<&'static CStr, usize>;

/// Gives the replacements for a library, unless that is to be left alone.
type Choice<'a> = &'a dyn Fn(&Library<'_>) -> Option<&'a Replacements>;

struct Request<'a> {
    choose: Choice<'a>,
    done: &'a mut Done,
}

/// Each library's address, with the number of libraries that had been unloaded, since an address may be used again.
pub type Done = BTreeSet<(u64, u64)>;

pub fn redirect<'a>(done: &'a mut Done, choose: Choice<'a>) {
    unsafe extern "C" fn visit(info: *mut dl_phdr_info, _: usize, request: *mut c_void) -> c_int {
        // SAFETY: the loader describes a library that stays loaded meanwhile, and passes on the request below.
        unsafe {
            let (info, request) = (&*info, &mut *request.cast::<Request<'_>>());
            let headers = slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into());
            let name = if info.dlpi_name.is_null() { c"" } else { CStr::from_ptr(info.dlpi_name) };
            let library = Library { name, base: info.dlpi_addr as usize, headers };
            if request.done.insert((info.dlpi_addr, info.dlpi_subs))
                && let Some(replacements) = (request.choose)(&library)
            {
                library.redirect(replacements);
            }
        }
        0
    }
    let mut request = Request { choose, done };
    // SAFETY: the request outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(visit), ptr::from_mut(&mut request).cast()) };
}

pub struct Library<'a> {
    name: &'a CStr,
    base: usize,
    headers: &'a [Elf64_Phdr],
}

impl Library<'_> {
    pub fn contains(&self, address: usize) -> bool {
        self.segments(libc::PT_LOAD, 0).any(|it| it.contains(&address))
    }

    pub fn is_called(&self, part_of_path: &str) -> bool {
        self.name.to_string_lossy().contains(part_of_path)
    }

    fn segments(&self, kind: u32, flags: u32) -> impl Iterator<Item = Range<usize>> {
        self.headers.iter().filter(move |it| it.p_type == kind && it.p_flags & flags == flags).map(|it| {
            let start = self.base.wrapping_add(it.p_vaddr as usize);
            start..start + it.p_memsz as usize
        })
    }

    /// The value of an entry of its dynamic section.
    fn value(&self, tag: usize) -> Option<usize> {
        let section = self.segments(libc::PT_DYNAMIC, 0).next()?;
        let start = ptr::with_exposed_provenance::<[usize; 2]>(section.start);
        // SAFETY: that segment is mapped, and is an array of tags with values.
        let entries = unsafe { slice::from_raw_parts(start, section.len() / size_of::<[usize; 2]>()) };
        entries.iter().take_while(|it| it[0] != 0).find(|it| it[0] == tag).map(|it| it[1])
    }

    /// Some loaders have added the base to such an entry, and others have not.
    fn table<T>(&self, tag: usize) -> Option<*const T> {
        let value = self.value(tag)?;
        Some(ptr::with_exposed_provenance(if value < self.base { self.base + value } else { value }))
    }

    fn relocations(&self, table: usize, size: usize) -> &[Relocation] {
        let (Some(start), Some(bytes)) = (self.table(table), self.value(size)) else { return &[] };
        // SAFETY: the loader has read the same table.
        unsafe { slice::from_raw_parts(start, bytes / size_of::<Relocation>()) }
    }

    fn redirect(&self, replacements: &Replacements) -> Option<()> {
        let (symbols, names) = (self.table::<Elf64_Sym>(DT_SYMTAB)?, self.table::<c_char>(DT_STRTAB)?);
        let nameless_count = self.value(DT_RELACOUNT).unwrap_or(0);
        let of_data = self.relocations(DT_RELA, DT_RELASZ).get(nameless_count..)?;
        for relocation in of_data.iter().chain(self.relocations(DT_JMPREL, DT_PLTRELSZ)) {
            // SAFETY: a relocation names one of the library's symbols, and that names one of its strings.
            let symbol = unsafe { &*symbols.add(relocation.info >> 32) };
            let is_imported = symbol.st_shndx == 0 && relocation.addend == 0;
            if is_imported
                // SAFETY: as above.
                && let Some(&function) = replacements.get(unsafe { CStr::from_ptr(names.add(symbol.st_name as usize)) })
            {
                self.fill(self.base + relocation.offset, function);
            }
        }
        Some(())
    }

    fn fill(&self, address: usize, function: usize) {
        if !self.segments(libc::PT_LOAD, libc::PF_W).any(|it| it.contains(&address)) {
            return;
        }
        // SAFETY: the slot is an aligned word of a segment that the loader wrote. It may have made the page
        // read-only since. The page stays writable, because another thread may still be loading this library.
        unsafe {
            let slot = AtomicUsize::from_ptr(ptr::with_exposed_provenance_mut(address));
            let page_bytes = libc::sysconf(libc::_SC_PAGESIZE) as usize;
            let page = ptr::with_exposed_provenance_mut(address - address % page_bytes);
            if slot.load(Ordering::Relaxed) != function
                && libc::mprotect(page, page_bytes, libc::PROT_READ | libc::PROT_WRITE) == 0
            {
                slot.store(function, Ordering::Release);
            }
        }
    }
}
