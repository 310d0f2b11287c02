-- Adds an encrypted record of a milter scan's input to the email.

local rspamd_hash = require 'rspamd_cryptobox_hash'
local rspamd_logger = require 'rspamd_logger'
local rspamd_util = require 'rspamd_util'
local configuration = require 'mailrewind.configuration'
local encryption = require 'mailrewind.encryption'
local protobuf = require 'mailrewind.protobuf'
local rules = require 'mailrewind.rules'
local sources = require 'mailrewind.sources'
local symbol_format = require 'mailrewind.symbols'

local FIELD_NAME = 'X-Mailrewind-Scan'
local FIELD_LINE_LENGTH = 76
local FIELD_HASH_BYTES = 4
local MAX_COMPRESSED_BYTES = 32 * 1024
local MAX_RECORD_BYTES = 1024 * 1024

-- Keeps the length of a record from revealing a few Bcc recipients.
local PADDING_BLOCK_BYTES = 256

local RECORDING_CACHE_KEY = 'mailrewind_recording'

-- What rspamd's proxy passes on from the MTA, besides the recipients.
local REQUEST_HEADER_NAMES = {
  'Queue-ID', 'From', 'IP', 'Helo', 'Hostname', 'User', 'TLS-Cipher', 'TLS-Version', 'TLS-Cert-Issuer', 'Mailer',
  'MTA-Name', 'MTA-Tag', 'Settings-ID',
}

local function compute_sha256(data)
  return rspamd_hash.create_specific('sha256', data):bin()
end

local function list_request_headers(task)
  local lines = {}
  for _, name in ipairs(REQUEST_HEADER_NAMES) do
    local value = task:get_request_header(name)
    if value then
      lines[#lines + 1] = name .. ':' .. tostring(value)
    end
  end
  for _, recipient in ipairs(task:get_recipients('smtp') or {}) do
    lines[#lines + 1] = 'Rcpt:' .. recipient.raw
  end
  return lines
end

-- Returns the hashes of all header fields, and the fields that will not reach the mailbox unchanged.
local function describe_fields(task, is_removed_by_name)
  local hashes, removed_fields = {}, {}
  local queue_id = task:get_queue_id()
  -- The milter ends a field with CRLF, and folds it with LF.
  for field in tostring(task:get_raw_headers() or ''):gmatch('(..-)\r\n') do
    hashes[#hashes + 1] = compute_sha256(queue_id .. field):sub(1, FIELD_HASH_BYTES)
    local name = field:match('^[^:]*'):lower()
    if is_removed_by_name[name] or name:find('^x%-mailrewind%-') then
      removed_fields[#removed_fields + 1] = field
    end
  end
  return table.concat(hashes), removed_fields
end

local function start_postfilters(task)
  local recording = task:cache_get(RECORDING_CACHE_KEY)
  if recording then
    table.insert(recording.symbols, {})
    recording.has_run_filters = true
  end
end

local function start_idempotent_checks(task)
  local recording = task:cache_get(RECORDING_CACHE_KEY)
  if recording then
    recording.is_result_final = true
  end
end

local function finish_recording(task)
  local recording = task:cache_get(RECORDING_CACHE_KEY)
  if not recording or recording.is_finished then
    return
  end
  recording.is_finished = true
  local action = task:get_metric_action()
  if action == 'add header' then
    recording.is_removed_by_name[configuration.spam_field_name:lower()] = true
  elseif action == 'rewrite subject' then
    recording.is_removed_by_name.subject = true
  end
  local changed_names, retained_names = {}, {}
  for name in pairs(recording.is_removed_by_name) do
    changed_names[#changed_names + 1] = name
    retained_names[#retained_names + 1] = recording.is_retained_by_name[name] and name or nil
  end
  local field_hashes, removed_fields = describe_fields(task, recording.is_removed_by_name)
  local record = protobuf.encode_message(protobuf.RECORD_FIELDS, {
    request_headers = recording.request_headers,
    scan_time = { string.format('%d', task:get_date({ format = 'connect', gmt = true })) },
    content_digest = { compute_sha256(task:get_content()) },
    field_hashes = { field_hashes },
    removed_fields = removed_fields,
    changed_field_names = changed_names,
    symbols = { symbol_format.format_symbols(task, recording) },
    retained_field_names = retained_names,
    -- At the end of the scan, because the worker can load a changed map during it.
    rules_digest = { rules.compute_digest() },
  })
  local compressed = tostring(rspamd_util.gzip_compress(record))
  if #record > MAX_RECORD_BYTES or #compressed > MAX_COMPRESSED_BYTES then
    rspamd_logger.warnx(task, 'omitting a scan record of %s bytes (limit %s), compressed to %s (limit %s)',
      #record, MAX_RECORD_BYTES, #compressed, MAX_COMPRESSED_BYTES)
    return
  end
  local padded = compressed .. string.rep('\0', -#compressed % PADDING_BLOCK_BYTES)
  local value = encryption.encrypt_bytes(padded, FIELD_LINE_LENGTH):gsub('%s+$', ''):gsub('%s+', '\n\t')
  task:set_milter_reply({ add_headers = { [FIELD_NAME] = { value = value, order = 1 } } })
end

local function is_writing_milter_fields()
  local level, frame = 1
  repeat
    level = level + 1
    frame = debug.getinfo(level, 'f')
  until not frame or frame.func == configuration.write_milter_fields
  return frame ~= nil
end

-- A rescore repeats only the changes of milter_headers. It retains the others, unless they may depend on the score.
local function classify_field(recording, name)
  local is_retained = name == configuration.AUTHENTICATION_FIELD or not is_writing_milter_fields()
  if recording.is_retained_by_name[name] == not is_retained
      or (is_retained and (name:find('^x%-spam') or name:find('^x%-rspamd'))) then
    recording.has_other_effects = true
  end
  recording.is_retained_by_name[name] = is_retained
end

-- rspamd has no getter for the header changes that other modules request.
local function record_header_changes(set_milter_reply, task, reply)
  local recording = task:cache_get(RECORDING_CACHE_KEY)
  if recording then
    local is_removed_by_name = recording.is_removed_by_name
    for name in pairs(reply.add_headers or {}) do
      is_removed_by_name[string.lower(name)] = is_removed_by_name[string.lower(name)] or false
      classify_field(recording, string.lower(name))
    end
    for name in pairs(reply.remove_headers or {}) do
      is_removed_by_name[string.lower(name)] = true
      classify_field(recording, string.lower(name))
    end
  end
  -- An empty table becomes a JSON array, and the milter would ignore all later changes that are merged into it.
  for _, key in ipairs({ 'add_headers', 'remove_headers' }) do
    if reply[key] and not next(reply[key]) then
      reply[key] = nil
    end
  end
  return set_milter_reply(task, reply)
end

-- Marks the scan as one whose symbols do not determine its result.
local function record_result_change(change_result, task, ...)
  local recording = task:cache_get(RECORDING_CACHE_KEY)
  if recording then
    recording.has_other_effects = true
  end
  return change_result(task, ...)
end

-- With other weights or composites, a check that reads the result can have another effect, and a rescore runs no check.
local function check_result_read(task, needs_composites)
  local recording = task:cache_get(RECORDING_CACHE_KEY)
  if recording and not (recording.has_other_effects or recording.is_finished)
      and (not recording.is_result_final or sources.may_change_header())
      and (recording.has_run_filters or not needs_composites) and sources.may_act_on_score() then
    recording.has_other_effects = true
  end
end

-- The task's cache works only once the email is parsed, so this cannot be part of start_scan.
local function start_recording(task)
  if not task:has_flag('milter') then
    return
  end
  task:set_milter_reply({ remove_headers = { [FIELD_NAME] = 0 } })
  if encryption.has_key and task:get_queue_id() then
    local symbols = {}
    task:cache_set(RECORDING_CACHE_KEY, {
      request_headers = list_request_headers(task), is_removed_by_name = {}, is_retained_by_name = {},
      symbols = symbols,
    })
    symbol_format.record_symbols(task, symbols)
  end
end

return {
  start_recording = start_recording,
  start_postfilters = start_postfilters,
  record_header_changes = record_header_changes,
  record_result_change = record_result_change,
  check_result_read = check_result_read,
  start_idempotent_checks = start_idempotent_checks,
  finish_recording = finish_recording,
}
