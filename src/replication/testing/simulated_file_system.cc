#include "replication/testing/simulated_file_system.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace crpc::replication::detail {

class SimulatedFileSystem::SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedFileSystem& owner, std::shared_ptr<Inode> inode, std::string name)
      : owner_(owner), inode_(std::move(inode)), name_(std::move(name)) {}

  std::uint64_t get_size() override { return inode_->bytes.size(); }

  void read_bytes(std::uint64_t offset, std::span<std::byte> output) override {
    if (offset + output.size() > get_size()) {
      throw Error(fmt::format("cannot read {}: it ends at offset {}", owner_.get_path(name_), get_size()));
    }
    std::ranges::copy(as_bytes(inode_->bytes).subspan(offset, output.size()), output.begin());
  }

  void write_bytes(std::uint64_t offset, std::span<const ByteView> parts) override {
    owner_.count_operation("write", name_);
    const std::uint64_t max_size =
        owner_.capacity_ == kUnlimited
            ? kUnlimited
            : get_size() + owner_.capacity_ - std::min(owner_.capacity_, owner_.get_used_bytes());
    auto& [range_offset, range_size] = inode_->unsynced_ranges.emplace_back(offset, 0);
    for (const ByteView part : parts) {
      const std::size_t start = range_offset + range_size;
      const std::size_t size = std::min<std::uint64_t>(part.size(), max_size - std::min(max_size, start));
      if (start > get_size()) inode_->bytes.resize(start);
      inode_->bytes.replace(start, size, as_text(part.first(size)));
      range_size += size;
      if (size < part.size()) {
        throw Error(fmt::format("cannot write {}: No space left on device", owner_.get_path(name_)));
      }
    }
  }

  void truncate(std::uint64_t size) override {
    owner_.count_operation("truncate", name_);
    const std::uint64_t old_size = get_size();
    inode_->bytes.resize(size);
    inode_->unsynced_ranges.emplace_back(std::min(size, old_size),
                                         std::max(size, old_size) - std::min(size, old_size));
  }

  void start_writeback() override {}

  void sync_data() override {
    owner_.count_operation("sync", name_);
    inode_->durable_bytes.resize(get_size());
    for (const auto& [offset, size] : inode_->unsynced_ranges) {
      if (offset < get_size()) inode_->bytes.copy(inode_->durable_bytes.data() + offset, size, offset);
    }
    inode_->unsynced_ranges.clear();
  }

  InstanceId get_instance_id() override { return inode_->instance_id; }
  void set_instance_id(InstanceId id, InodeHash /*hash*/) override { inode_->instance_id = id; }

 private:
  SimulatedFileSystem& owner_;
  std::shared_ptr<Inode> inode_;
  std::string name_;
};

std::vector<std::string> SimulatedFileSystem::list_files() {
  std::vector<std::string> names;
  names.reserve(directory_.size());
  for (const auto& [name, inode] : directory_) names.push_back(name);
  return names;
}

std::unique_ptr<File> SimulatedFileSystem::open_file(const std::string& name, OpenMode mode) {
  if (!directory_.contains(name)) {
    if (mode != OpenMode::kCreateEmpty) return nullptr;
    count_operation("create", name);
    change_name({.added_name = name, .inode = create_inode({})});
  }
  auto file = std::make_unique<SimulatedFile>(*this, directory_.at(name), name);
  if (mode == OpenMode::kCreateEmpty && file->get_size() > 0) file->truncate(0);
  return file;
}

void SimulatedFileSystem::rename_file(const std::string& name, const std::string& new_name) {
  count_operation("rename", name);
  change_name({name, new_name, directory_.at(name)});
}

void SimulatedFileSystem::remove_file(const std::string& name) {
  count_operation("remove", name);
  change_name({.removed_name = name, .inode = directory_.at(name)});
}

void SimulatedFileSystem::sync_directory() {
  count_operation("sync", "");
  durable_directory_ = directory_;
  unsynced_name_changes_.clear();
}

std::shared_ptr<void> SimulatedFileSystem::try_lock_file(const std::string& /*name*/) {
  if (!lock_.expired()) return nullptr;
  std::shared_ptr<void> lock = std::make_shared<bool>();
  lock_ = lock;
  return lock;
}

void SimulatedFileSystem::lose_power() {
  for (const NameChange& change : unsynced_name_changes_) {
    if (generator_.draw_event(0.5)) apply_name_change(change, durable_directory_);
  }
  unsynced_name_changes_.clear();
  directory_ = durable_directory_;
  for (const auto& [name, inode] : directory_) {
    if (!inode->unsynced_ranges.empty()) tear_writes(*inode);
  }
  lock_.reset();
}

std::uint64_t SimulatedFileSystem::get_used_bytes() const {
  std::uint64_t used_bytes = 0;
  for (const auto& [name, inode] : directory_) used_bytes += inode->bytes.size();
  return used_bytes;
}

DiskImage SimulatedFileSystem::save_image() const {
  DiskImage image;
  for (const auto& [name, inode] : directory_) image[name] = inode->bytes;
  return image;
}

void SimulatedFileSystem::restore_image(const DiskImage& image, bool is_block_level) {
  const Directory replaced = std::exchange(directory_, {});
  for (const auto& [name, bytes] : image) {
    directory_[name] = create_inode(bytes);
    if (is_block_level && replaced.contains(name))
      directory_[name]->instance_id = replaced.at(name)->instance_id;
  }
  durable_directory_ = directory_;
  unsynced_name_changes_.clear();
  lock_.reset();
}

void SimulatedFileSystem::apply_name_change(const NameChange& change, Directory& directory) {
  directory.erase(change.removed_name);
  if (!change.added_name.empty()) directory[change.added_name] = change.inode;
}

std::shared_ptr<SimulatedFileSystem::Inode> SimulatedFileSystem::create_inode(const std::string& bytes) {
  return std::make_shared<Inode>(Inode{bytes, bytes, ++last_instance_id_});
}

void SimulatedFileSystem::change_name(NameChange change) {
  apply_name_change(change, directory_);
  unsynced_name_changes_.push_back(std::move(change));
}

void SimulatedFileSystem::count_operation(std::string_view action, const std::string& name) {
  if (remaining_operations_ == 0)
    throw Error(fmt::format("cannot {} {}: Input/output error", action, get_path(name)));
  if (remaining_operations_ != kUnlimited) --remaining_operations_;
}

void SimulatedFileSystem::tear_writes(Inode& inode) {
  std::string& result = inode.durable_bytes;
  const auto [min_size, max_size] = std::minmax({result.size(), inode.bytes.size()});
  const std::array sizes = {min_size, max_size, generator_.draw_integer(min_size, max_size)};
  result.resize(sizes[generator_.draw_integer(0, 2)],
                generator_.draw_event(0.5) ? '\0' : static_cast<char>(generator_.draw_integer()));
  const double survival_probability = 0.25 * static_cast<double>(generator_.draw_integer(0, 4));
  for (const auto& [range_offset, range_size] : inode.unsynced_ranges) {
    const std::size_t end = std::min({range_offset + range_size, result.size(), inode.bytes.size()});
    for (std::size_t offset = range_offset; offset < end;) {
      const std::size_t size = generator_.draw_integer(1, end - offset);
      if (generator_.draw_event(survival_probability)) inode.bytes.copy(result.data() + offset, size, offset);
      offset += size;
    }
  }
  inode.bytes = result;
  inode.unsynced_ranges.clear();
}

}  // namespace crpc::replication::detail
